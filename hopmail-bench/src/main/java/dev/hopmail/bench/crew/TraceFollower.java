package dev.hopmail.bench.crew;

import dev.hopmail.bench.agent.Noticeboard;
import dev.hopmail.bench.check.Rows;
import dev.hopmail.bench.check.TurnRecorder;
import dev.hopmail.runtime.fault.TraceReader;
import java.nio.file.Path;

/** Follows the trace of this machine's servers. */
final class TraceFollower implements AutoCloseable {
    private final TraceReader trace;
    private final Noticeboard board;
    private final Rows rows;
    private final TurnRecorder recorder;
    private boolean closed;

    TraceFollower(Path traceFolder, Noticeboard board, Rows rows, int machine) {
        this.board = board;
        this.rows = rows;
        trace = new TraceReader(traceFolder);
        recorder = new TurnRecorder(board.script().workload(), rows, machine);
    }

    synchronized TurnRecorder.News read() {
        if (!closed) {
            long zero = board.zero();
            trace.poll((micros, agent, incarnation, turn, host, note) ->
                    recorder.turn(micros - zero, agent, incarnation, turn, host, note));
        }
        return recorder.takeNews();
    }

    synchronized void finish() {
        read();
        rows.flush();
    }

    @Override
    public synchronized void close() {
        closed = true;
        trace.close();
    }
}
