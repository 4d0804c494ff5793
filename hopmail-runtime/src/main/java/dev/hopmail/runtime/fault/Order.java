package dev.hopmail.runtime.fault;

import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.node.Observer;

/** What a parent tells a child under test. Each is answered, in order, by one {@link Report.Done}. */
public sealed interface Order {
    /** Ends the orders that must be in force before the child opens a socket or a file. */
    @Tag(1)
    record Begin() implements Order {}

    @Tag(2)
    record Impair(long id, Impairment impairment) implements Order {}

    @Tag(3)
    record Heal(long id) implements Order {}

    @Tag(4)
    record SlowDisk(long delayMicros) implements Order {}

    @Tag(5)
    record SetClock(long skewMicros, long driftPpb) implements Order {}

    /** Never answered: the child is gone. */
    @Tag(6)
    record PowerCut() implements Order {}

    @Tag(7)
    record Count() implements Order {}

    @Tag(8)
    record Arm(long id, Observer.HopStep step, String agentPrefix, boolean betweenDistrictsOnly) implements Order {}

    @Tag(9)
    record Go() implements Order {}

    /** Precedes {@link Begin} after a power cut: the machine remembers nothing of earlier processes. */
    @Tag(10)
    record Reboot() implements Order {}

    /** An order in the words of the test tool that the child runs. */
    @Tag(11)
    record ForTool(byte[] order) implements Order {}

    /** Its answer follows a {@link Report.Segments}. */
    @Tag(12)
    record CountSegments() implements Order {}
}
