package dev.hopmail.bench.crew;

import dev.hopmail.bench.check.CheckResults;
import dev.hopmail.bench.check.TurnRecorder;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.node.Observer;
import java.util.List;

/** The answers to a {@link Task}. */
public sealed interface Reply {
    @Tag(1)
    record Done() implements Reply {}

    @Tag(2)
    record Time(long wallMicros) implements Reply {}

    @Tag(3)
    record Traced(TurnRecorder.News news) implements Reply {}

    /**
     * What a machine's processes have used so far.
     *
     * @param residentBytes of its hosts and servers, now
     * @param busyPercent of the whole machine, since the last time
     * @param deaths processes that have ended by themselves since the last time, each with the end of its log
     */
    @Tag(4)
    record Usage(
            long serverMicros,
            long hostMicros,
            long benchMicros,
            long residentBytes,
            long hostResidentBytes,
            long socketBytes,
            long serverSegments,
            int busyPercent,
            List<String> deaths)
            implements Reply {}

    @Tag(5)
    record Findings(CheckResults.Packed tally) implements Reply {}

    @Tag(6)
    record Trapped(String server, Observer.Hop hop) implements Reply {}
}
