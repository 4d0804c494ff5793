package dev.hopmail.bench.check;

import dev.hopmail.bench.workload.Timing;
import dev.hopmail.bench.workload.Workload;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Files each message's latency under its stream, its second and the windows that it falls in. */
final class Stopwatch {
    private static final long SECOND = 1_000_000;

    private final Workload workload;
    private final Inquiry inquiry;
    private final List<Inquiry.Window> windows;
    private final long settledBy;
    private final CheckResults tally;

    Stopwatch(Workload workload, Inquiry inquiry, CheckResults tally) {
        this.workload = workload;
        this.inquiry = inquiry;
        this.windows = inquiry.windows();
        this.settledBy = inquiry.settledBy();
        this.tally = tally;
    }

    private int second(long time) {
        return (int) Math.max(0, Math.floorDiv(time, SECOND) + Math.ceilDiv(workload.warmup(), SECOND));
    }

    /** For a timed message that was applied. One from outside has no stamp of its sending. */
    void stages(int stream, int sender, int receiver, long due, @Nullable Stamp sent, @Nullable Stamp applied) {
        if (sent == null || applied == null) {
            return;
        }
        long[] micros = StageTimes.split(due, sent, applied);
        for (int i = 0; i < windows.size(); i++) {
            Inquiry.Window window = windows.get(i);
            if (window.detailed() && window.has(stream, workload.groupOf(receiver), sender, receiver, due)) {
                StageTimes.add(tally, i, micros);
            }
        }
        if (applied.committed() - due > TurnRecorder.LATE_MICROS) {
            Lateness.add(tally, due, micros, sent, applied);
        }
    }

    /** {@code commit} is {@link Timing#ENDLESS} for a message that was never applied. {@code host} is the receiver's, or -1 if it never ran. */
    void message(int stream, int sender, int receiver, int host, long due, long commit) {
        long latency = commit > settledBy ? Histograms.NEVER : commit - due;
        int group = workload.groupOf(receiver);
        int occurrence = stream - workload.traffic().size();
        if (occurrence >= 0) {
            tally.time(Figure.PROBE_LATENCY, occurrence * workload.groups().size() + group, latency);
            return;
        }
        tally.time(Figure.SECOND_LATENCY, second(due), latency);
        if (commit != Timing.ENDLESS) {
            tally.add(Figure.SECOND_APPLIED, second(commit), 1);
        }
        if (commit >= 0 && commit < workload.duration()) {
            tally.add(Figure.ACHIEVED, 0, 1);
        }
        if (due < 0) {
            return;
        }
        tally.time(Figure.STREAM_LATENCY, stream, latency);
        for (int i = 0; i < windows.size(); i++) {
            Inquiry.Window window = windows.get(i);
            if (window.has(stream, group, sender, receiver, due)) {
                tally.time(Figure.WINDOW_LATENCY, i, latency);
                if (window.detailed() && host >= 0) {
                    tally.time(
                            Figure.DISTRICT_LATENCY,
                            inquiry.indexOf(i, inquiry.districtOfHost().get(host)),
                            latency);
                }
            }
        }
    }
}
