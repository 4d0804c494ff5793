package dev.hopmail.bench.crew;

import dev.hopmail.bench.check.Inquiry;
import dev.hopmail.bench.workload.Real;
import dev.hopmail.bench.workload.WorkloadEvent;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.node.Observer;
import java.util.List;

/**
 * All that one participant can ask of another. None names a program, a flag or a path: a participant runs only what its
 * own command line describes. Each is answered with {@link Reply.Done} unless it says otherwise.
 */
public sealed interface Task {
    @Tag(1)
    record Hello(long fingerprint) implements Task {}

    /** Starts this machine's processes, and waits until they serve. */
    @Tag(2)
    record Start() implements Task {}

    /** Answered with {@link Reply.Time}. */
    @Tag(3)
    record TellTime() implements Task {}

    /** Says what this machine's wall clock reads at time zero. */
    @Tag(4)
    record SetZero(long wallMicros) implements Task {}

    /** Answered with {@link Reply.Traced}. */
    @Tag(5)
    record ReadTrace() implements Task {}

    /** Answered with {@link Reply.Usage}. */
    @Tag(6)
    record Measure() implements Task {}

    /** Rows for a bucket that this participant checks. They may come twice, so each sender numbers its chunks. */
    @Tag(7)
    record Keep(int sender, int number, int bucket, byte[] chunk) implements Task {}

    /** Reads the trace to its end, and waits until all rows are with their checkers. */
    @Tag(8)
    record HandOverRows() implements Task {}

    @Tag(9)
    record ReadStates(long patienceMillis) implements Task {}

    /** Answered with {@link Reply.Findings}. */
    @Tag(10)
    record Check(Inquiry inquiry) implements Task {}

    /** Stops this machine's processes, and ends the participant with that status. */
    @Tag(11)
    record Finish(int status) implements Task {}

    /** Kills all of this machine's processes, so that the record is complete and stays so. */
    @Tag(12)
    record Halt() implements Task {}

    /** Takes a backup into this machine's workspace, and waits until it is durable. */
    @Tag(13)
    record BackUp() implements Task {}

    /** Something done to processes. Names of processes on other machines are passed over. */
    sealed interface Fault extends Task {}

    /** Kills, pauses or cuts the power of processes. */
    @Tag(20)
    record Stop(List<String> processes, WorkloadEvent.Action how) implements Fault {}

    /** Resumes or restarts processes. */
    @Tag(21)
    record Revive(List<String> processes, WorkloadEvent.Disk disk) implements Fault {}

    /** Copies servers' disks for a later restart. A rehearsal does most of the copying without freezing them. */
    @Tag(22)
    record SaveDisks(boolean rehearsal) implements Fault {}

    /** Starts a network event, or the silence of a blackout. */
    @Tag(23)
    record Impair(int occurrence, WorkloadEvent event, List<String> on, List<String> peers) implements Fault {}

    @Tag(24)
    record Heal(int occurrence) implements Fault {}

    /** Sets what all {@code slow_disk} and {@code clock} events in force add up to. */
    @Tag(25)
    record Afflict(List<String> processes, long syncDelay, long skew, Real drift) implements Fault {}

    @Tag(26)
    record NoticeDraining(List<Integer> hosts, boolean draining) implements Fault {}

    /** Answered with {@link Reply.Trapped} once a depot's leader here has stopped at that step. */
    @Tag(27)
    record Trap(int occurrence, Observer.HopStep step, String agentPrefix, boolean betweenDistricts) implements Fault {}

    @Tag(28)
    record Release(int occurrence) implements Fault {}

    /** Adds a server to the cluster, which gives it a share of the groups, and starts it. */
    @Tag(29)
    record StartSpare(ClusterMap.Server server) implements Fault {}

    /** Freezes processes for that share of the time, until the occurrence's {@link Heal}. */
    @Tag(30)
    record Starve(int occurrence, List<String> processes, Real frozen) implements Fault {}
}
