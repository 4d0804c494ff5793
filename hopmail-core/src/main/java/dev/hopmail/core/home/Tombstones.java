package dev.hopmail.core.home;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.node.SpillDisk;
import dev.hopmail.core.route.LastLane;
import dev.hopmail.core.source.DeviceNames;
import dev.hopmail.core.store.SpillFile;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a home must remember for ever and never changes: retired names, and refused creations. They lie in the spill file,
 * in buckets by hash. The heap has two bytes of each one's hash, so that a new name hardly ever costs a read.
 *
 * <p>"Not here" is decided by the heap or by a run whose checksum holds. A bucket that the disk will not take stays in the heap.
 */
final class Tombstones {
    private static final Codec<HomeItem> ITEMS = Codec.of(HomeItem.class);
    /** A bucket's objects and their headers, twice, since a snapshot may hold its former self. */
    private static final int BUCKET_FOOTPRINT = 2 * 136;

    private static final int PAGE_LANES = 32;

    /** Its items are those of the run, if it has one, and then those of the tail. Its arrays never change. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Bucket(int run, byte[] tail, char[] fingerprints) {
        static final Bucket EMPTY = new Bucket(SpillFile.NONE, new byte[0], new char[0]);

        long arrayBytes() {
            return tail.length + (long) Character.BYTES * fingerprints.length;
        }

        boolean mayHave(long hash) {
            for (char fingerprint : fingerprints) {
                if (fingerprint == (char) hash) {
                    return true;
                }
            }
            return false;
        }
    }

    private final SpillDisk disk;
    private final SpillFile file;
    /** By the lowest hash that each takes. */
    private final TreeMap<Long, Bucket> buckets = new TreeMap<>(Map.of(Long.MIN_VALUE, Bucket.EMPTY));
    /** The lanes of each agent that had many, so that no call decodes them all. A page has its senders' fingerprints. */
    private final Map<String, List<Bucket>> pages = new HashMap<>();
    /** What the latest snapshot has yet to read. Their runs are pinned. */
    private ArrayDeque<Bucket> unwritten = new ArrayDeque<>();

    private int snapshots;
    private long names;
    private long arrayBytes;
    private long pageFootprint;

    Tombstones(SpillDisk disk) {
        this.disk = disk;
        this.file = new SpillFile(disk);
    }

    /** It may lack its lanes. */
    HomeItem.@Nullable Name retired(String agent) {
        return (HomeItem.Name) find(
                hash(agent, 0),
                item -> item instanceof HomeItem.Name name && name.agent().equals(agent));
    }

    /** Those of one sender, or of one {@linkplain DeviceNames#withoutHost device}. Pages are read as they are needed. */
    Stream<LastLane> lastLanes(HomeItem.Name retired, String key) {
        long hash = hash(key, 0);
        return lanesOf(retired, page -> page.mayHave(hash))
                .filter(lane -> keysOf(lane).contains(key));
    }

    private static List<String> keysOf(LastLane lane) {
        return List.of(lane.sender(), DeviceNames.withoutHost(lane.sender()));
    }

    private Stream<LastLane> lanesOf(HomeItem.Name retired, Predicate<Bucket> wanted) {
        Stream<HomeItem.Name> paged = pages.getOrDefault(retired.agent(), List.of()).stream()
                .filter(wanted)
                .map(page -> (HomeItem.Name) decode(read(page)).getFirst());
        return Stream.concat(Stream.of(retired), paged)
                .flatMap(part -> Objects.requireNonNull(part.lastLanes()).stream());
    }

    boolean has(HomeItem.Denied creation) {
        return find(hash(creation), creation::equals) != null;
    }

    private @Nullable HomeItem find(long hash, Predicate<HomeItem> wanted) {
        Bucket bucket = bucketOf(hash).getValue();
        return bucket.mayHave(hash)
                ? decode(read(bucket)).stream().filter(wanted).findFirst().orElse(null)
                : null;
    }

    private Map.Entry<Long, Bucket> bucketOf(long hash) {
        return Objects.requireNonNull(buckets.floorEntry(hash));
    }

    /** Takes a retired name or a refused creation that is not here yet. */
    void add(HomeItem item) {
        if (item instanceof HomeItem.Name name
                && name.lastLanes() != null
                && name.lastLanes().size() > PAGE_LANES) {
            List<Bucket> written = name.lastLanes().stream()
                    .gather(Gatherers.windowFixed(PAGE_LANES))
                    .map(lanes -> writePage(name, lanes))
                    .toList();
            pages.put(name.agent(), written);
            written.forEach(page -> pageFootprint += BUCKET_FOOTPRINT + page.arrayBytes());
            pageFootprint += Character.BYTES * (long) name.agent().length();
            addToBucket(name.retiredWith(List.of()));
        } else {
            addToBucket(item);
        }
    }

    private Bucket writePage(HomeItem.Name name, List<LastLane> lanes) {
        List<String> keys =
                lanes.stream().flatMap(lane -> keysOf(lane).stream()).toList();
        char[] fingerprints = new char[keys.size()];
        for (int i = 0; i < fingerprints.length; i++) {
            fingerprints[i] = (char) hash(keys.get(i), 0);
        }
        return write(encode(List.of(name.retiredWith(lanes))), fingerprints);
    }

    private void addToBucket(HomeItem item) {
        long hash = hash(item);
        long from = bucketOf(hash).getKey();
        Bucket old = bucketOf(hash).getValue();
        char[] fingerprints = Arrays.copyOf(old.fingerprints(), old.fingerprints().length + 1);
        fingerprints[fingerprints.length - 1] = (char) hash;
        Bucket grown = new Bucket(old.run(), join(old.tail(), encode(List.of(item))), fingerprints);
        put(from, grown);
        names += item instanceof HomeItem.Name ? 1 : 0;
        // By steps, so that a bucket which the disk has refused is not offered again for each item.
        int step = Math.max(1, mostBucketBytes() / 16);
        if (grown.tail().length / step > old.tail().length / step) {
            rewrite(from, grown);
        }
    }

    /** A hit decodes a whole bucket, so they are smaller than runs of mail. */
    private int mostBucketBytes() {
        return disk.sizes().runBytes() / 4;
    }

    private void rewrite(long from, Bucket bucket) {
        byte[] bytes = read(bucket);
        if (bytes.length > mostBucketBytes()) {
            split(from, decode(bytes));
        } else {
            put(from, write(bytes, bucket.fingerprints()));
        }
        free(bucket);
    }

    private void split(long from, List<HomeItem> items) {
        long[] hashes =
                items.stream().mapToLong(Tombstones::hash).sorted().distinct().toArray();
        long middle = hashes.length == 1 ? from : hashes[hashes.length / 2];
        if (middle > from) {
            put(from, write(items.stream().filter(item -> hash(item) < middle).toList()));
        }
        put(middle, write(items.stream().filter(item -> hash(item) >= middle).toList()));
    }

    private Bucket write(List<HomeItem> items) {
        char[] fingerprints = new char[items.size()];
        for (int i = 0; i < fingerprints.length; i++) {
            fingerprints[i] = (char) hash(items.get(i));
        }
        return write(encode(items), fingerprints);
    }

    private Bucket write(byte[] bytes, char[] fingerprints) {
        int run = file.write(bytes, 0, bytes.length);
        return new Bucket(run, run == SpillFile.NONE ? bytes : Bucket.EMPTY.tail(), fingerprints);
    }

    private void put(long from, Bucket bucket) {
        arrayBytes += bucket.arrayBytes()
                - Objects.requireNonNullElse(buckets.put(from, bucket), Bucket.EMPTY)
                        .arrayBytes();
    }

    private byte[] read(Bucket bucket) {
        return bucket.run() == SpillFile.NONE ? bucket.tail() : join(file.read(bucket.run()), bucket.tail());
    }

    private void free(Bucket bucket) {
        if (bucket.run() != SpillFile.NONE) {
            var _ = file.free(bucket.run());
        }
    }

    /** All that is here now, read a bucket at a time. It ends any earlier snapshot. */
    Iterator<HomeItem> snapshot() {
        int number = ++snapshots;
        unwritten.forEach(this::free);
        unwritten = new ArrayDeque<>(buckets.values());
        unwritten.stream()
                .mapToInt(Bucket::run)
                .filter(run -> run != SpillFile.NONE)
                .forEach(file::pin);
        return new Iterator<>() {
            private Iterator<HomeItem> items = Collections.emptyIterator();

            @Override
            public boolean hasNext() {
                Invariant.check(number == snapshots, "only the latest snapshot is read");
                while (!items.hasNext() && !unwritten.isEmpty()) {
                    items = decode(read(unwritten.getFirst())).iterator();
                    free(unwritten.remove());
                }
                return items.hasNext();
            }

            @Override
            public HomeItem next() {
                if (!hasNext()) {
                    throw new NoSuchElementException();
                }
                HomeItem item = items.next();
                return item instanceof HomeItem.Name name && pages.containsKey(name.agent())
                        ? name.retiredWith(lanesOf(name, _ -> true).toList())
                        : item;
            }
        };
    }

    void tidy() {
        file.tidy();
    }

    void clear() {
        snapshots++;
        unwritten.clear();
        buckets.clear();
        buckets.put(Long.MIN_VALUE, Bucket.EMPTY);
        file.close();
        names = 0;
        arrayBytes = 0;
        pages.clear();
        pageFootprint = 0;
    }

    long names() {
        return names;
    }

    long footprint() {
        return BUCKET_FOOTPRINT * (buckets.size() - 1L) + 2 * arrayBytes + pageFootprint + file.footprint();
    }

    long spilledBytes() {
        return file.bytes();
    }

    private static byte[] join(byte[] first, byte[] second) {
        byte[] both = Arrays.copyOf(first, first.length + second.length);
        System.arraycopy(second, 0, both, first.length, second.length);
        return both;
    }

    private static byte[] encode(List<HomeItem> items) {
        Out out = new Out(64 * items.size());
        items.forEach(item -> ITEMS.write(out, item));
        return out.toBytes();
    }

    private static List<HomeItem> decode(byte[] bytes) {
        List<HomeItem> items = new ArrayList<>();
        for (In in = new In(bytes); in.hasMore(); ) {
            items.add(ITEMS.read(in));
        }
        return items;
    }

    private static long hash(HomeItem item) {
        return item instanceof HomeItem.Denied denied
                ? hash(denied.agent(), denied.token())
                : hash(((HomeItem.Name) item).agent(), 0);
    }

    /** Not {@code hashCode}, which ordinary names share by the dozen. */
    private static long hash(String name, long seed) {
        long hash = seed;
        for (int i = 0; i < name.length(); i++) {
            hash = (hash + name.charAt(i)) * 0x9E3779B97F4A7C15L;
            hash ^= hash >>> 32;
        }
        return hash;
    }
}
