package dev.hopmail.core.roster.protocol;

import dev.hopmail.core.cluster.Canary;
import dev.hopmail.core.cluster.MapStamp;
import dev.hopmail.core.cluster.MapUpdate;
import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.log.Landmark;
import dev.hopmail.core.log.Testimony;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Release;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What supervisors say to the roster and to each other. */
public sealed interface RosterFrame extends Frame {
    /** How often a supervisor sends its {@link Watch}. */
    long HEARTBEAT_NANOS = 200_000_000;

    /**
     * A supervisor's heartbeat. Answered with {@link Pulse}.
     *
     * @param settled groups that it leads, and whose logs have committed exactly the members in the map that it has
     * @param formed groups of which it has any log
     * @param diskFails whether its members have stopped until its disk works again
     * @param memory null before level 9
     * @param backedUp groups that it is leaving, and of which a backup still needs its member
     */
    @Tag(110)
    record Watch(
            MapStamp have,
            List<Integer> settled,
            List<Integer> formed,
            Landmark seen,
            @Since(Watch.DISK_LEVEL) boolean diskFails,
            @Since(9) @Nullable Memory memory,
            @Since(9) List<Integer> backedUp)
            implements RosterFrame, Control, Testimony {
        public static final int DISK_LEVEL = 7;

        public Watch(MapStamp have, List<Integer> settled, List<Integer> formed, Landmark seen, boolean diskFails) {
            this(have, settled, formed, seen, diskFails, null, List.of());
        }
    }

    /** A server's budget of heap, and what its member of each group holds of that. */
    @Since(9)
    record Memory(long budget, Map<Integer, Long> held, Backlog backlog) {
        public Memory(long budget, Map<Integer, Long> held) {
            this(budget, held, Backlog.UNBOUNDED);
        }
    }

    /** A server's quota of disk, and what each of its members that has spilled anything uses of that. */
    @Since(9)
    record Backlog(long quota, Map<Integer, Long> spilled) {
        public static final Backlog UNBOUNDED = new Backlog(Long.MAX_VALUE, Map.of());
    }

    /**
     * The answer to a heartbeat, which the roster's leader also sends unasked when the map changes.
     *
     * @param version of the sender's map
     * @param map what the supervisor lacks of it, if anything
     */
    @Tag(111)
    record Pulse(boolean leading, long version, @Nullable MapUpdate map) implements RosterFrame {
        @Override
        public Priority priority() {
            return map == null ? Priority.CONTROL : Priority.ORDINARY;
        }
    }

    /**
     * From each server to the roster's leader, once a second: what would delay a commit there.
     *
     * @param stallNanos how late a thread with no load was woken, on average
     * @param lineNanos its round trip to the nearest server, or to its hosts
     * @param abroadNanos its round trip to the nearest server of another region, or 0
     * @param probeNanos what its processor took for a fixed piece of work, or 0 in a small cluster
     * @param stolenPercent how much of its machine's processor time a hypervisor withheld, or 0 in a small cluster
     * @param cold its code may not be compiled yet. In a small cluster such a server sends nothing
     * @param leads the groups that it leads
     */
    @Tag(119)
    @Since(8)
    record Vitals(
            long stallNanos,
            long lineNanos,
            long abroadNanos,
            long diskNanos,
            long probeNanos,
            int stolenPercent,
            boolean cold,
            List<Integer> leads)
            implements RosterFrame, Control {}

    /** A request that a supervisor passes to the roster's leader. Answered with {@code CallFrame.Return}. */
    @Tag(112)
    record Relay(long id, Identity caller, SupervisorRequest request) implements RosterFrame {}

    /** A supervisor's word that it has refused that process, which therefore cannot say what it runs. */
    @Tag(250)
    record TooOld(Identity process, Release release) implements RosterFrame {}

    /** From the roster to each depot, again and again while a bundle is staged. Answered with {@link Fetched}. */
    @Tag(220)
    record Fetch(long version) implements RosterFrame, Control {}

    /** How many of a district's live hosts have that bundle. */
    @Tag(221)
    record Fetched(long version, int ready, int live) implements RosterFrame, Control {}

    /** From a depot to the others: its live hosts that lack that bundle. */
    @Tag(222)
    record Lacking(long version, List<String> hosts) implements RosterFrame, Control {}

    /** From the roster to each depot, again and again during a canary. Answered with {@link CanaryHealth}. */
    @Tag(226)
    @Since(Canary.LEVEL)
    record AskHealth(Canary canary, long round) implements RosterFrame, Control {}

    /**
     * A depot's evidence on that step. Each text is an example, or empty.
     *
     * @param turns those of the candidate that have committed there in that step
     * @param rejected messages, since the canary began
     * @param paused agents that a failure has paused there since then
     * @param failing an agent of the share that may yet be paused
     * @param oldTurns those of the share there in that step, before the candidate's jar had arrived
     */
    @Tag(227)
    @Since(Canary.LEVEL)
    record CanaryHealth(
            Canary canary,
            long round,
            long term,
            long turns,
            long rejected,
            String rejection,
            int paused,
            String pause,
            String failing,
            @Since(Canary.HARM_LEVEL) long oldTurns)
            implements RosterFrame, Control {}

    /** Measures the line between two servers. {@code sentAt} is on the sender's clock, and comes back in the answer. */
    @Tag(115)
    record Ping(long sentAt) implements RosterFrame, Control {}

    /**
     * The answer, with what its server has lately seen.
     *
     * @param trafficBytes about what its line carries in a second
     * @param stallNanos its worst stall
     * @param losses how many of its own pings on this line were lost
     * @param stuck the groups whose loops are stuck on it
     * @param crowded whether it is busy with many callers' handshakes
     */
    @Tag(116)
    record Pong(
            long sentAt,
            long trafficBytes,
            long stallNanos,
            int losses,
            @Since(8) List<Integer> stuck,
            @Since(8) boolean crowded)
            implements RosterFrame, Control {}

    /** A server of 0.6.0 asks this before it gives up a promise to a restore. It gets no answer, and so keeps its promise. */
    @Tag(117)
    @Since(StagingRequest.PROMISE_LEVEL)
    record StopWaiting(long era) implements RosterFrame {}

    /**
     * Its sender has not heard that the era has begun, and will not take the command's word for it.
     *
     * @param bound false if it has never promised, or knows that the era was given up
     */
    @Tag(118)
    @Since(StagingRequest.PROMISE_LEVEL)
    record NotWaiting(long era, boolean bound) implements RosterFrame {}
}
