package dev.hopmail.bench.crew;

import dev.hopmail.bench.agent.Noticeboard;
import dev.hopmail.bench.check.Recorder;
import dev.hopmail.bench.check.Rows;
import dev.hopmail.runtime.fault.TraceReader;
import java.nio.file.Path;

/** Follows the trace of this machine's servers. */
final class Scribe implements AutoCloseable {
    private final TraceReader trace;
    private final Noticeboard board;
    private final Rows rows;
    private final Recorder recorder;
    private boolean closed;

    Scribe(Path traceFolder, Noticeboard board, Rows rows) {
        this.board = board;
        this.rows = rows;
        trace = new TraceReader(traceFolder);
        recorder = new Recorder(board.script().workload(), rows);
    }

    synchronized Recorder.News read() {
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
