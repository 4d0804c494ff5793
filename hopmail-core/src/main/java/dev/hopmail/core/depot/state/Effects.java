package dev.hopmail.core.depot.state;

import dev.hopmail.api.AttemptException.Reach;
import dev.hopmail.core.cluster.Policy;
import dev.hopmail.core.codec.Since;
import dev.hopmail.core.group.SteadyTime;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.store.Footprint;
import dev.hopmail.core.uplink.Action;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An agent's unfinished effects and reads. Only each device's oldest of each is ever released. */
public final class Effects {
    /**
     * What has been tried.
     *
     * @param made also the number of the latest, which is handed to a connector at most once
     * @param reach the furthest that any has got, of those that have ended
     * @param waitMicros from {@code failedMicros} until the next may start
     * @param withdrawnBy the operator who wants none after the one under way, or empty
     * @param stranded why there is never to be another, as {@link Stranded} has noted it, or empty
     */
    public record Attempts(
            int made,
            int failed,
            Reach reach,
            String error,
            long failedMicros,
            long waitMicros,
            String withdrawnBy,
            @Since(4) Holders holders,
            @Since(9) String stranded) {
        static final Attempts NONE = new Attempts(0, 0, Reach.NOT_SENT, "", 0, 0, "", Holders.NONE, "");
        private static final int MANY = 5;

        public Attempts {
            // A gateway that is down gives every command the same page.
            error = error.isEmpty() ? "" : error.intern();
        }

        /** Counts those that were put off too, which have no growing back-off. */
        public boolean many() {
            return made > MANY;
        }

        /** Whether its agent may leave between two attempts. */
        public boolean failing() {
            return failed > 0 || many();
        }

        /** How many before the latest were put off, or lost by a process that had lost one already. */
        public int putOffBefore() {
            return made - 1 - failed - holders.processesLost();
        }

        Attempts next() {
            return new Attempts(
                    made + 1, failed, reach, error, failedMicros, waitMicros, withdrawnBy, holders, stranded);
        }

        Attempts failure(Reach got, String why, long micros, long wait) {
            Reach furthest = got.compareTo(reach) > 0 ? got : reach;
            Holders after = holders.answered().withTraced(holders.traced() && got != Reach.UNCERTAIN);
            return new Attempts(made, failed + 1, furthest, why, micros, wait, withdrawnBy, after, stranded);
        }

        /** Not counted as a failure, so that a drain still waits for it, until there are {@link #many}. */
        Attempts putOff(String why, long micros, long wait) {
            return new Attempts(made, failed, reach, why, micros, wait, withdrawnBy, holders.answered(), stranded);
        }

        /** No fault of the device, so the next may start at once. */
        Attempts lost(String why) {
            return new Attempts(made, failed, Reach.UNCERTAIN, why, 0, 0, withdrawnBy, holders.lost(), stranded);
        }

        Attempts withdrawal(String operator) {
            return new Attempts(made, failed, reach, error, failedMicros, waitMicros, operator, holders, stranded);
        }

        Attempts with(Holders changed) {
            return new Attempts(made, failed, reach, error, failedMicros, waitMicros, withdrawnBy, changed, stranded);
        }

        Attempts stranding(String why) {
            return new Attempts(made, failed, reach, error, failedMicros, waitMicros, withdrawnBy, holders, why);
        }
    }

    /**
     * One effect.
     *
     * @param released its latest attempt may be under way. Committed before a host is told
     * @param unknown it may or may not have acted, and holds its device until an operator says which
     * @param behindBound if it is bound to no host, it waits for its device's older commands at every host. Older
     *     formats' effects do not, so that their logs replay as they did
     * @param recorded when its turn was proposed, by its present depot's steady clock, less any time from {@link Action.Ran}
     * @param within null if its deadline is an instant
     * @param book the version of the roster's book of holds that its depot had when it was recorded. If that
     *     depot had had none, it is minus the depot's number, or 0 before format 9
     */
    public record Pending(
            long number,
            Action.Act act,
            boolean released,
            boolean unknown,
            @Since(3) Attempts attempts,
            @Since(4) boolean behindBound,
            @Since(5) @Nullable SteadyTime recorded,
            @Since(8) Action.@Nullable Within within,
            @Since(8) long book,
            @Since(8) @Nullable Backers backers) {

        public Backers backing() {
            return backers == null ? Backers.NONE : backers;
        }

        /** Whether it lacks an approval that its next attempt needs. */
        public boolean awaitsApproval(Policy policy) {
            return policy.requiresApproval(act.device())
                    && !act.read()
                    && !released
                    && backing().missing() > 0;
        }

        Pending approvedBy(String approver, @Nullable Identity byGrant) {
            return new Pending(
                    number,
                    act,
                    released,
                    unknown,
                    attempts,
                    behindBound,
                    recorded,
                    within,
                    book,
                    backing().with(approver, byGrant));
        }

        /** Empty unless it has been timed without a break. */
        public OptionalLong ageMicros(SteadyTime now) {
            return recorded == null ? OptionalLong.empty() : recorded.ageAt(now);
        }

        private Pending retimed(SteadyTime sent, SteadyTime landed) {
            SteadyTime here = recorded == null ? null : recorded.converted(sent, landed);
            return new Pending(number, act, released, unknown, attempts, behindBound, here, within, book, backers);
        }

        private Pending olderBy(long micros) {
            SteadyTime earlier = recorded == null ? null : recorded.plusMicros(-micros);
            return new Pending(number, act, released, unknown, attempts, behindBound, earlier, within, book, backers);
        }

        /** When its age reaches its time limit. */
        private SteadyTime steadyDeadline() {
            SteadyTime from = Objects.requireNonNullElse(recorded, SteadyTime.NONE);
            return new SteadyTime(from.run(), from.micros() + (act.deadlineMicros() - act.recordedMicros()));
        }

        public boolean isCommandUnderWay() {
            return released && !unknown && !act.read();
        }

        boolean mayHaveActed() {
            return !act.read() && (released || uncertain());
        }

        /** Whether some attempt may be at a host, or on its way to the device. */
        public boolean mayStillLand() {
            return (released && !unknown) || (uncertain() && !attempts.holders().pathIsClear());
        }

        /** Whether an attempt before the one under way may have acted. */
        public boolean uncertain() {
            // Older formats kept no record of attempts at an effect that could be retried for ever.
            return (!act.read() && attempts.reach() == Reach.UNCERTAIN)
                    || (act.predatesBinding()
                            && !act.atMostOnce()
                            && act.deadlineMicros() == 0
                            && act.recordedMicros() == 0);
        }

        private Pending recordedAt(long micros) {
            return new Pending(
                    number,
                    act.recordedAt(micros),
                    released,
                    unknown,
                    attempts,
                    behindBound,
                    recorded,
                    within,
                    book,
                    backers);
        }

        Pending with(boolean nowReleased, Attempts changed) {
            return new Pending(
                    number, act, nowReleased, unknown, changed, behindBound, recorded, within, book, backers);
        }

        Pending asUnknown() {
            return new Pending(number, act, true, true, attempts, behindBound, recorded, within, book, backers);
        }
    }

    /**
     * Effects as they travel, in the order of their numbers.
     *
     * @param releasedUnder the incarnation of the latest release, or 0
     */
    public record Image(
            List<Pending> pending, long recorded, @Since(4) long releasedUnder) {}

    private record Device(String host, String connector, String name, boolean reads) {
        static Device of(Pending pending) {
            return new Device(
                    pending.act().host(),
                    pending.act().connector(),
                    pending.act().device(),
                    pending.act().read());
        }
    }

    // Far more than any handler runs, and too little for a host's false figure to overflow an age.
    private static final long MOST_ADDED_AGE_MICROS = 1L << 50;

    private static final Comparator<Pending> BY_DEADLINE = Comparator.<Pending>comparingLong(
                    effect -> effect.act().deadlineMicros())
            .thenComparingLong(Pending::number);

    private static final Comparator<Pending> BY_TIME_LIMIT = Comparator.comparing(
                    Pending::steadyDeadline,
                    Comparator.comparingLong(SteadyTime::run).thenComparingLong(SteadyTime::micros))
            .thenComparingLong(Pending::number);

    // Most agents have no effect under way, and then share these empty collections.
    private Map<Long, Pending> byNumber = Map.of();
    private Map<Device, SequencedSet<Long>> queues = Map.of();
    private Map<String, Integer> countsByHost = Map.of();
    private SortedSet<Pending> byDeadline = Collections.emptySortedSet();
    private SortedSet<Pending> byTimeLimit = Collections.emptySortedSet();

    private long recorded;
    private long releasedUnder;
    private int size;
    private long footprint;
    private long errorsFootprint;
    private long namesFootprint;

    Effects(Image image) {
        image.pending().forEach(this::enqueue);
        recorded = image.recorded();
        releasedUnder = image.releasedUnder();
    }

    public Image image() {
        return new Image(List.copyOf(byNumber.values()), recorded, releasedUnder);
    }

    void noteRelease(long incarnation) {
        releasedUnder = incarnation;
    }

    public boolean anyReleasedUnder(long incarnation) {
        return releasedUnder == incarnation;
    }

    void record(Action.Act act, boolean behindBound, SteadyTime now, long book, @Nullable Backers backers) {
        enqueue(new Pending(++recorded, act, false, false, Attempts.NONE, behindBound, now, null, book, backers));
    }

    /** Makes the deadline of the effect that was recorded last a duration. */
    void limitLatest(Action.Within within) {
        Pending last = get(recorded);
        if (last != null) {
            replace(new Pending(
                    last.number(),
                    last.act(),
                    last.released(),
                    last.unknown(),
                    last.attempts(),
                    last.behindBound(),
                    last.recorded(),
                    within,
                    last.book(),
                    last.backers()));
        }
    }

    /** Adds that to the age of each command with a duration, among as many effects as were recorded last. */
    void ageLatest(int count, long micros) {
        for (long number = recorded - Math.clamp(count, 0, size) + 1; number <= recorded; number++) {
            Pending effect = get(number);
            if (effect != null && effect.within() != null && !effect.act().read()) {
                replace(effect.olderBy(Math.clamp(micros, 0, MOST_ADDED_AGE_MICROS)));
            }
        }
    }

    /** Moves their ages to this depot's clock from that of the one that sent their parcel. */
    void retime(SteadyTime sent, SteadyTime landed) {
        if (size > 0) {
            all().toList().forEach(effect -> replace(effect.retimed(sent, landed)));
        }
    }

    void enqueue(Pending pending) {
        if (size++ == 0) {
            byNumber = new LinkedHashMap<>();
            queues = new LinkedHashMap<>();
            countsByHost = new LinkedHashMap<>();
            byDeadline = new TreeSet<>(BY_DEADLINE);
            byTimeLimit = new TreeSet<>(BY_TIME_LIMIT);
        }
        queues.computeIfAbsent(Device.of(pending), _ -> new LinkedHashSet<>(2)).add(pending.number());
        countsByHost.merge(pending.act().host(), 1, Integer::sum);
        replace(pending);
        footprint += footprint(pending);
        namesFootprint += namesFootprint(pending.act());
    }

    /** Gives a time to those of an older format that wait behind another, which marks them as never tried. */
    public void dateUntried(long micros) {
        // They are the oldest, and most agents have none.
        byNumber.values().stream()
                .takeWhile(effect -> effect.act().predatesBinding())
                .filter(effect -> effect.act().recordedMicros() == 0
                        && !effect.act().atMostOnce()
                        && Objects.requireNonNull(queues.get(Device.of(effect))).getFirst() != effect.number())
                .toList()
                .forEach(effect -> replace(effect.recordedAt(micros)));
    }

    /** The oldest effect for each device. */
    public List<Pending> heads() {
        return size == 0 ? List.of() : headStream().toList();
    }

    /** The same, for a search that may end early. */
    public Stream<Pending> headStream() {
        return queues.values().stream()
                .map(queue -> Objects.requireNonNull(get(queue.getFirst())))
                .filter(oldest -> !waits(oldest));
    }

    /** Those whose outcome is unknown and which are first in line for their device. */
    public Stream<Pending> unknownStream() {
        return queues.values().stream()
                .map(queue -> Objects.requireNonNull(get(queue.getFirst())))
                .filter(Pending::unknown);
    }

    /** A connector's settings can change, so an older effect with a host or without may be for this very device. */
    private boolean waits(Pending oldest) {
        Device device = Device.of(oldest);
        return (device.host().isEmpty() && oldest.behindBound())
                ? countsByHost.keySet().stream().anyMatch(host -> waitsFor(host, device, oldest.number()))
                : (waitsFor("", device, oldest.number()) || waitsFor(device.host(), device, oldest.number()));
    }

    /** At least the number of its {@link #heads}. */
    public int devices() {
        return queues.size();
    }

    /**
     * Whether an older command for that device at that host comes first. A read is how to settle an unknown one, but it
     * must not report the device as it was before the commands that are held behind that.
     */
    private boolean waitsFor(String host, Device device, long number) {
        SequencedSet<Long> commands = queues.get(new Device(host, device.connector(), device.name(), false));
        return commands != null
                && commands.stream()
                        .takeWhile(command -> command < number)
                        .anyMatch(command -> !(device.reads()
                                && Objects.requireNonNull(get(command)).unknown()));
    }

    /** From each device's newest back to the first that fails the test, so that a long queue costs nothing. In order, and without unknown ones. */
    public List<Pending> newestWhile(Predicate<Pending> test) {
        List<Pending> found = new ArrayList<>();
        for (SequencedSet<Long> queue : queues.values()) {
            for (long number : queue.reversed()) {
                Pending effect = Objects.requireNonNull(get(number));
                if (effect.unknown()) {
                    continue;
                } else if (!test.test(effect)) {
                    break;
                }
                found.add(effect);
            }
        }
        found.sort(Comparator.comparingLong(Pending::number));
        return found;
    }

    public Stream<Pending> all() {
        return byNumber.values().stream();
    }

    /** For each kind of deadline, since different clocks judge them: those that wait for an attempt, the most urgent first. */
    public List<Iterable<Pending>> expiring() {
        return List.of(byDeadline, byTimeLimit);
    }

    private SortedSet<Pending> expiringLike(Pending effect) {
        return effect.within() == null ? byDeadline : byTimeLimit;
    }

    public @Nullable Pending get(long number) {
        return byNumber.get(number);
    }

    public @Nullable Pending withId(String agent, String id) {
        return byNumber.values().stream()
                .filter(effect -> effect.act().id(agent, effect.number()).equals(id))
                .findFirst()
                .orElse(null);
    }

    void replace(Pending changed) {
        Pending before = byNumber.put(changed.number(), changed);
        errorsFootprint += errorFootprint(changed) - errorFootprint(before);
        if (before != null) {
            expiringLike(before).remove(before);
        }
        if (changed.act().deadlineMicros() != 0 && !changed.released() && !changed.unknown()) {
            expiringLike(changed).add(changed);
        }
    }

    void remove(Pending effect) {
        errorsFootprint -= errorFootprint(byNumber.remove(effect.number()));
        expiringLike(effect).remove(effect);
        queues.computeIfPresent(
                Device.of(effect), (_, queue) -> queue.remove(effect.number()) && queue.isEmpty() ? null : queue);
        countsByHost.computeIfPresent(effect.act().host(), (_, count) -> count == 1 ? null : count - 1);
        size--;
        footprint -= footprint(effect);
        namesFootprint -= namesFootprint(effect.act());
    }

    /** With its device's queue. */
    private static long namesFootprint(Action.Act act) {
        return Footprint.NAME
                + 2L
                        * (act.device().length()
                                + act.connector().length()
                                + act.host().length());
    }

    long namesFootprint() {
        return namesFootprint;
    }

    public boolean anyFailed() {
        return errorsFootprint > 0;
    }

    public long recorded() {
        return recorded;
    }

    public int size() {
        return size;
    }

    static long footprint(Pending effect) {
        return 2L * Footprint.ENTRY
                + Footprint.of(effect.act().command())
                + Footprint.ofText(effect.act().cause())
                + Footprint.ofText(effect.act().input());
    }

    private static long errorFootprint(@Nullable Pending effect) {
        return effect == null ? 0 : Footprint.ofFailure(effect.attempts().error());
    }

    /** Apart from {@link #footprint()}, by which parcels are cut and an agent's own limit is judged. */
    long errorsFootprint() {
        return errorsFootprint;
    }

    public long footprint() {
        return footprint;
    }
}
