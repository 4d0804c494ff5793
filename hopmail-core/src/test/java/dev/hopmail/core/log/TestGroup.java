package dev.hopmail.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.node.Frame;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A group on a simulated clock and network, with the one history that all its members must agree on. */
final class TestGroup {
    static final long MILLI = 1_000_000;

    private record Event(long at, long order, Runnable task) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return at != other.at ? Long.compare(at, other.at) : Long.compare(order, other.order);
        }
    }

    private static final Codec<Frame> FRAMES = Codec.of(Frame.class);

    final SplittableRandom random;
    final LogTuning tuning;
    final List<String> founders;
    final Map<String, TestMember> members = new LinkedHashMap<>();

    /** Every value that any member has applied, in order. */
    final List<Long> history = new ArrayList<>();

    final Map<Long, String> leaderOfTerm = new HashMap<>();
    final Map<Class<?>, Integer> framesSent = new HashMap<>();
    final Map<Class<?>, LogFrame> lastSent = new HashMap<>();
    List<String> aim;
    long aimVersion;
    boolean awaitsFirst;
    int chunkValues = 16;
    int largestFrameBytes;
    Predicate<LogFrame> dropped = _ -> false;
    double loss;
    double disorder;
    long delayNanos = 200_000;
    long patienceMillis = 30_000;
    long now;

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final Set<List<String>> cuts = new HashSet<>();
    private final Map<List<String>, Long> lastArrival = new HashMap<>();
    private long eventCount;
    private long lastValue;

    TestGroup(long seed, int size, LogTuning tuning) {
        this.random = new SplittableRandom(seed);
        this.tuning = tuning;
        founders = IntStream.range(0, size).mapToObj(i -> "s" + i).toList();
        aim = founders;
        founders.forEach(this::add);
    }

    /** A group that has a leader, all of whose members are verified. */
    static TestGroup running(long seed, int size) {
        TestGroup group = new TestGroup(seed, size, LogTuning.DEFAULT);
        group.members.values().forEach(TestMember::start);
        group.commit();
        group.run(300);
        return group;
    }

    TestMember add(String name) {
        TestMember member = new TestMember(this, name);
        members.put(name, member);
        return member;
    }

    TestMember member(int number) {
        return members.get("s" + number);
    }

    void aimFor(List<String> next) {
        aim = next;
        aimVersion++;
        members.values().forEach(member -> member.act(log -> log.aimFor(goal())));
    }

    MembershipGoal goal() {
        return new MembershipGoal(aim, aimVersion, aimVersion > 0, awaitsFirst, SiteRule.NONE);
    }

    void after(long nanos, Runnable task) {
        events.add(new Event(now + nanos, eventCount++, task));
    }

    void send(String from, String to, LogFrame frame) {
        framesSent.merge(frame.getClass(), 1, Integer::sum);
        lastSent.put(frame.getClass(), frame);
        List<String> way = List.of(from, to);
        if (cuts.contains(way) || dropped.test(frame) || random.nextDouble() < loss) {
            return;
        }
        byte[] bytes = FRAMES.encode(frame);
        largestFrameBytes = Math.max(largestFrameBytes, bytes.length);
        Runnable arrive = () -> members.get(to).act(log -> log.receive(from, (LogFrame) FRAMES.decode(bytes)));
        if (random.nextDouble() < disorder) {
            after(random.nextLong(random.nextInt(10) == 0 ? 5_000 * MILLI : 50 * MILLI), arrive);
            if (random.nextBoolean()) {
                return;
            }
        }
        long distance = members.get(from).distanceNanos + members.get(to).distanceNanos;
        after(
                lastArrival.merge(way, now + distance + delayNanos + random.nextLong(delayNanos), Math::max) - now,
                arrive);
    }

    void cut(String from, String to) {
        cuts.add(List.of(from, to));
    }

    void isolate(String member) {
        for (String other : members.keySet()) {
            cut(member, other);
            cut(other, member);
        }
    }

    void heal() {
        cuts.clear();
    }

    long nextValue() {
        return ++lastValue;
    }

    /** The member that leads the highest term, or null. */
    TestMember leader() {
        return members.values().stream()
                .filter(member -> member.leading)
                .max((a, b) -> Long.compare(a.log.term(), b.log.term()))
                .orElse(null);
    }

    void run(long millis) {
        runUntil(millis, () -> false);
    }

    boolean runUntil(long millis, BooleanSupplier done) {
        long deadline = now + millis * MILLI;
        while (!done.getAsBoolean()) {
            if (events.isEmpty() || events.peek().at() > deadline) {
                now = deadline;
                return false;
            }
            Event event = events.remove();
            now = event.at();
            event.task().run();
        }
        return true;
    }

    /** Runs until the condition holds, and returns the simulated milliseconds that took. */
    long await(String what, BooleanSupplier done) {
        long start = now;
        assertThat(runUntil(patienceMillis, done))
                .as(() -> what + ": " + describe())
                .isTrue();
        return (now - start) / MILLI;
    }

    /** Commits one new value, and returns the simulated milliseconds that took. */
    long commit() {
        long start = now;
        for (int tries = 0; tries < 10; tries++) {
            await("a leader", () -> leader() != null);
            TestMember leader = leader();
            long value = leader.propose();
            await("a commit", () -> !leader.leading || leader.values.contains(value));
            if (history.contains(value)) {
                return (now - start) / MILLI;
            }
        }
        throw new AssertionError("leaders keep falling: " + describe());
    }

    /** Waits until exactly the aimed-for members are voters, all verified and with the whole history. */
    void awaitAgreement() {
        await(
                "agreement",
                () -> aim.stream().map(members::get).allMatch(member -> {
                    if (member.log == null || member.values.size() != history.size()) {
                        return false;
                    }
                    LogStatus status = member.log.status();
                    return status.verified()
                            && status.learners().isEmpty()
                            && Set.copyOf(status.voters()).equals(Set.copyOf(aim));
                }));
        aim.forEach(name -> assertThat(members.get(name).values).isEqualTo(history));
    }

    String describe() {
        StringBuilder text = new StringBuilder("aim " + aim + ", " + history.size() + " values");
        members.forEach((name, member) ->
                text.append("\n  ").append(name).append(member.log == null ? " is down" : " " + member.log.status()));
        return text.toString();
    }
}
