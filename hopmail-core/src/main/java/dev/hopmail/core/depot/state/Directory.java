package dev.hopmail.core.depot.state;

import java.util.AbstractCollection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A depot's residents by ranges of names, each with its {@link Traits}. A search reads only the agents whose traits fit.
 * A range is not kept sorted, so that an agent comes and goes without reading its neighbours. Not replicated.
 */
public final class Directory extends AbstractCollection<Resident> {
    private static final int CAPACITY = 256;
    private static final int JOIN_STEP = 16;
    private static final int MOST_READS = 16 * CAPACITY;
    private static final Comparator<Resident> BY_NAME = Comparator.comparing(agent -> agent.name);

    /** The agents from one name up to that of the next range. */
    static final class Range {
        final String from;
        final Resident[] agents = new Resident[CAPACITY];
        final long[] traits = new long[CAPACITY];
        int size;
        /** How many of them are {@link Traits#UNUSUAL}. */
        int unusual;

        Range(String from) {
            this.from = from;
        }

        void add(Resident agent, long itsTraits) {
            agent.range = this;
            agent.slotInRange = size;
            agents[size] = agent;
            set(size++, itsTraits);
        }

        void set(int slot, long now) {
            unusual += Long.signum(now & Traits.UNUSUAL) - Long.signum(traits[slot] & Traits.UNUSUAL);
            traits[slot] = now;
        }

        /** The last agent takes the slot. */
        void remove(int slot) {
            agents[slot] = agents[--size];
            agents[slot].slotInRange = slot;
            set(slot, traits[size]);
            set(size, 0);
            Arrays.fill(agents, size, size + 1, null);
        }

        String lastName() {
            return Arrays.stream(agents, 0, size).max(BY_NAME).orElseThrow().name;
        }

        void moveTo(Range other, Predicate<Resident> which) {
            for (int slot = size - 1; slot >= 0; slot--) {
                Resident agent = agents[slot];
                if (which.test(agent)) {
                    long itsTraits = traits[slot];
                    remove(slot);
                    other.add(agent, itsTraits);
                }
            }
        }
    }

    private final TreeMap<String, Range> ranges = new TreeMap<>(Map.of("", new Range("")));
    private int size;
    private long admitted;

    private Range rangeOf(String name) {
        return Objects.requireNonNull(ranges.floorEntry(name)).getValue();
    }

    /** It has no traits until they are set. */
    void admit(Resident agent) {
        agent.admitted = ++admitted;
        size++;
        Range range = rangeOf(agent.name);
        range.add(agent, 0);
        if (range.size == CAPACITY) {
            split(range);
        }
    }

    private void split(Range range) {
        Resident[] sorted = range.agents.clone();
        Arrays.sort(sorted, BY_NAME);
        Range upper = new Range(sorted[CAPACITY / 2].name);
        range.moveTo(upper, agent -> agent.name.compareTo(upper.from) >= 0);
        ranges.put(upper.from, upper);
    }

    void dismiss(Resident agent) {
        Range range = Objects.requireNonNull(agent.range);
        range.remove(agent.slotInRange);
        agent.range = null;
        size--;
        // Finding its neighbours is dearer than all the rest, so a range that is being emptied does so only now and
        // then.
        if (range.size <= CAPACITY / 2 && range.size % JOIN_STEP == 0) {
            joinIfSparse(range, ranges.higherEntry(range.from));
            Map.Entry<String, Range> lower = ranges.lowerEntry(range.from);
            if (lower != null) {
                joinIfSparse(lower.getValue(), Map.entry(range.from, range));
            }
        }
    }

    private void joinIfSparse(Range lower, Map.@Nullable Entry<String, Range> upper) {
        if (upper != null && lower.size + upper.getValue().size <= CAPACITY / 2) {
            upper.getValue().moveTo(lower, _ -> true);
            ranges.remove(upper.getKey());
        }
    }

    static void setTraits(Resident agent, long traits) {
        Objects.requireNonNull(agent.range).set(agent.slotInRange, traits);
    }

    /** {@code stoppedAt} is the last name that the search covers, or null if it covers all the rest. */
    public record Found(List<Resident> agents, @Nullable String stoppedAt) {}

    /**
     * In order, the first agents after a name that have the prefix, whose traits fit, and that are wanted. It stops early once it has
     * read {@link #MOST_READS}, so that a search for a rare tag holds up no mail.
     */
    public Found find(String after, String prefix, LongPredicate fit, Predicate<Resident> wanted, int limit) {
        List<Resident> found = new ArrayList<>();
        String start = after.compareTo(prefix) > 0 ? after : prefix;
        int reads = 0;
        for (Range range : ranges.tailMap(rangeOf(start).from).values()) {
            if (range.from.compareTo(prefix) > 0 && !range.from.startsWith(prefix)) {
                break;
            }
            int before = found.size();
            // Reading a name costs two more misses of the cache.
            boolean whole = prefix.isEmpty() && range.from.compareTo(after) > 0;
            for (int slot = 0; slot < range.size; slot++) {
                if (fit.test(range.traits[slot])) {
                    Resident agent = range.agents[slot];
                    reads++;
                    if ((whole || (agent.name.compareTo(after) > 0 && agent.name.startsWith(prefix)))
                            && wanted.test(agent)) {
                        found.add(agent);
                    }
                }
            }
            found.subList(before, found.size()).sort(BY_NAME);
            if (found.size() >= limit) {
                return new Found(found.subList(0, limit), found.get(limit - 1).name);
            } else if (reads >= MOST_READS) {
                return new Found(found, range.lastName());
            }
        }
        return new Found(found, null);
    }

    /** Costs nothing to begin, and outlasts any change. It gives once each agent that is here now, unless that leaves first. */
    @Override
    public Iterator<Resident> iterator() {
        return new Cursor(false);
    }

    /** The same for those who are {@link Traits#UNUSUAL} when it comes to their range. */
    public Iterable<Resident> unusual() {
        return () -> new Cursor(true);
    }

    @Override
    public int size() {
        return size;
    }

    private final class Cursor implements Iterator<Resident> {
        private final long newest = admitted;
        private final boolean onlyUnusual;
        private final ArrayDeque<Resident> ready = new ArrayDeque<>();
        /** All lower names have been taken. Null at the end. */
        private @Nullable String from = "";

        Cursor(boolean onlyUnusual) {
            this.onlyUnusual = onlyUnusual;
        }

        @Override
        public boolean hasNext() {
            while (!ready.isEmpty() && ready.getFirst().range == null) {
                ready.remove();
            }
            if (ready.isEmpty() && from != null) {
                from = takeFrom(from);
            }
            return !ready.isEmpty();
        }

        private @Nullable String takeFrom(String name) {
            for (Range range : ranges.tailMap(rangeOf(name).from).values()) {
                if (!ready.isEmpty()) {
                    return range.from;
                } else if (!onlyUnusual || range.unusual > 0) {
                    take(range, name);
                }
            }
            return null;
        }

        private void take(Range range, String name) {
            // It may since have been joined to a range that has been taken.
            boolean whole = range.from.compareTo(name) >= 0;
            for (int slot = 0; slot < range.size; slot++) {
                Resident agent = range.agents[slot];
                if ((!onlyUnusual || Traits.has(range.traits[slot], Traits.UNUSUAL))
                        && agent.admitted <= newest
                        && (whole || agent.name.compareTo(name) >= 0)) {
                    ready.add(agent);
                }
            }
        }

        @Override
        public Resident next() {
            if (!hasNext()) {
                throw new NoSuchElementException();
            }
            return ready.remove();
        }
    }
}
