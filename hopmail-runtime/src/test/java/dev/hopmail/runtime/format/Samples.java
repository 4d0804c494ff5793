package dev.hopmail.runtime.format;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.api.ValueType;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.depot.state.CompactRecords;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.Trail;
import dev.hopmail.core.group.EntryHeader;
import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.core.group.GroupState;
import dev.hopmail.core.group.SteadyTime;
import dev.hopmail.core.link.FrameQueue;
import dev.hopmail.core.mail.Digests;
import dev.hopmail.core.mail.Lanes;
import dev.hopmail.core.mail.PackedLanes;
import dev.hopmail.core.mail.StoredEntry;
import dev.hopmail.core.route.Hints;
import dev.hopmail.core.route.Rounds;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.Actions;
import dev.hopmail.core.uplink.Delta;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.core.uplink.Input;
import dev.hopmail.core.uplink.Memory;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The parts of a format that no declaration shows: bytes that are laid out by hand, hashes, sizes, and the JSON of values. */
public final class Samples {
    private static final Payload PAYLOAD =
            new Payload("Trip", "{\"b\":1,\"a\":[2.50]}".getBytes(StandardCharsets.UTF_8));
    private static final Actions ACTIONS =
            Actions.of(List.of(new Action.Put("k", new byte[] {7}), new Action.Reply(PAYLOAD)));
    private static final long MICROS = 1_800_000_000_000_000L;

    static final Map<Class<?>, Object> CODED = Map.of(
            Slice.class, Slice.of(new byte[] {1, 2}),
            Actions.class, ACTIONS,
            Trail.class, Codec.of(Trail.class).decode(HexFormat.of().parseHex("020e02680602")),
            PackedLanes.class, PackedLanes.of(Map.of("sender", 300L)),
            Rounds.class, rounds(500, 501, 499),
            Memory.Image.class, new Memory.Parts(Map.of("k", Slice.of(new byte[] {7})), List.of()),
            GroupFrame.Marked.class, new GroupFrame.Marked(9, new GroupFrame.MarkSeen(8)));

    /** Has a component of each kind that the codec knows. */
    public record Everything(
            int small,
            long large,
            boolean flag,
            String text,
            byte[] bytes,
            long[] numbers,
            Instant time,
            List<Integer> list,
            Map<String, Long> map,
            ClusterMap.Kind constant) {}

    /** A user's value. */
    public record Reading(
            String name,
            long count,
            double volts,
            BigDecimal price,
            Instant at,
            Duration lasted,
            LocalDate day,
            UUID id,
            byte[] raw,
            Optional<String> note,
            Set<Integer> phases,
            Map<Integer, String> names,
            Order order,
            Phase phase) {}

    /** A user's sealed type. */
    public sealed interface Order {}

    /** One of its classes. */
    public record Open(int breaker) implements Order {}

    /** A user's enum. */
    public enum Phase {
        NEUTRAL
    }

    private final Map<String, String> samples = new TreeMap<>();
    private final int level;

    Samples(int level) {
        this.level = level;
        CODED.forEach(this::addCoded);
        addCoded(
                Everything.class,
                new Everything(
                        -3,
                        1L << 40,
                        true,
                        "né",
                        new byte[] {-1},
                        new long[] {64},
                        Instant.ofEpochSecond(5, 6),
                        List.of(7),
                        Map.of("k", 8L),
                        ClusterMap.Kind.DEPOT));
        samples.put("Trail, decoded", String.valueOf(CODED.get(Trail.class)));
        addLog();
        addLink();
        addFunctions();
        addValues();
        addConstants(Limits.class, ".*");
        Stream.of(
                        "parcel.Cutter",
                        "depot.state.AgentParts",
                        "depot.state.HistoryRules",
                        "depot.state.KeptReplies",
                        "feed.Partition",
                        "mail.Backlog",
                        "mail.OutsideLane",
                        "store.Footprint")
                .forEach(
                        name -> addConstants(Class.forName(Codec.class.getModule(), "dev.hopmail.core." + name), ".*"));
        // The length of a stored entry's header.
        addConstants(StoredEntry.class, "PEER");
    }

    List<String> lines() {
        return samples.entrySet().stream()
                .map(each -> "sample " + each.getKey() + " = " + each.getValue())
                .toList();
    }

    private static Rounds rounds(long... numbers) {
        Rounds rounds = new Rounds(0);
        LongStream.of(numbers).forEach(rounds::add);
        return rounds;
    }

    private void add(String name, byte[] bytes) {
        samples.put(name, HexFormat.of().formatHex(bytes));
    }

    private void add(String name, Consumer<Out> writer) {
        Out out = new Out(64);
        out.useFormat(level);
        writer.accept(out);
        add(name, out.toBytes());
    }

    private <T> void addCoded(Class<T> type, Object value) {
        add(type.getSimpleName(), Codec.of(type).encode(type.cast(value), level));
    }

    private void addLog() {
        add("entry's header", new EntryHeader(level, MICROS, 3, new SteadyTime(4, MICROS + 5_000), 6)::write);
        add("snapshot's heading", GroupState.heading(3, level));
        HostFrame.Turned onMail =
                new HostFrame.Turned(11, 12, new Input(Input.Kind.ENTRY, "sender", MICROS - 13), ACTIONS);
        Map.<String, DepotRecord>of(
                        "turn on saved mail", new DepotRecord.Commit(onMail),
                        "turn on lone mail", new DepotRecord.SaveAndCommit(onMail, Lanes.NONE, Lanes.UNVOUCHED),
                        "turn on other mail", new DepotRecord.SaveAndCommit(onMail, MICROS - 20, 14),
                        "turn on a timer",
                                new DepotRecord.Commit(new HostFrame.Turned(11, 12, Input.timer("t"), ACTIONS)),
                        "settlement", new DepotRecord.Settle(11, MICROS - 15),
                        "forgotten lane", new DepotRecord.Forget(11, "sender", MICROS - 16))
                .forEach((name, record) -> add(name, out -> new CompactRecords().write(out, record, MICROS)));
    }

    private void addLink() {
        FrameQueue queue = new FrameQueue(8);
        queue.add(new GroupFrame.MarkSeen(8), level);
        queue.addHeartbeat();
        queue.add(new GroupFrame.Briefing(new byte[12]), level);
        add("link", out -> {
            while (queue.bytes() > 0) {
                queue.take((_, bytes, from, length) -> out.writeRaw(bytes, from, length));
            }
        });
    }

    private void addFunctions() {
        byte[] old = new byte[300];
        new Random(1).nextBytes(old);
        byte[] changed = old.clone();
        changed[100]++;
        add("delta", Objects.requireNonNull(Delta.between(old, changed)));
        samples.put("message's digest", Long.toHexString(Digests.of(PAYLOAD)));
        Hints hints = new Hints(1_000, 0);
        hints.learn("agent", 3, 4);
        add("hint", out -> hints.pieces().forEachRemaining(piece -> out.writeRaw(piece, 0, piece.length)));
        List<ClusterMap.Group> homes = IntStream.rangeClosed(1, 97)
                .mapToObj(id -> new ClusterMap.Group(id, ClusterMap.Kind.HOME, List.of()))
                .toList();
        Topology topology = new Topology(new ClusterMap("grid", 1, List.of(), homes, List.of(), List.of(), 0));
        samples.put(
                "homes",
                Stream.of("a", "feeder-12", "né").map(topology::homeOf).toList().toString());
    }

    private void addValues() {
        Reading reading = new Reading(
                "né \"x\"",
                1L << 60,
                0.1,
                new BigDecimal("1.50"),
                Instant.ofEpochSecond(7, 8_000),
                Duration.ofMillis(1_500),
                LocalDate.of(2030, 1, 2),
                new UUID(1, 2),
                new byte[] {1},
                Optional.empty(),
                new HashSet<>(List.of(17, 2)),
                Map.of(4, "d"),
                new Open(3),
                Phase.NEUTRAL);
        Map.of(
                        "value",
                        Payload.of(reading),
                        "value for outside",
                        Payload.forOutside(reading),
                        "generic value",
                        Payload.of(List.of(new Open(3)), new ValueType<List<Open>>() {}))
                .forEach((name, payload) ->
                        samples.put(name, payload.kind() + " " + new String(payload.bytes(), StandardCharsets.UTF_8)));
    }

    /** Rules that every member applies depend on these, or else the places at which a parcel is cut. */
    private void addConstants(Class<?> owner, String names) {
        for (Field field : owner.getDeclaredFields()) {
            if (Modifier.isStatic(field.getModifiers())
                    && field.getType().isPrimitive()
                    && field.getName().matches(names)
                    && Declarations.since(field) <= level) {
                field.setAccessible(true);
                try {
                    samples.put(owner.getSimpleName() + "." + field.getName(), String.valueOf(field.get(null)));
                } catch (IllegalAccessException e) {
                    throw new LinkageError(field.toString(), e);
                }
            }
        }
    }
}
