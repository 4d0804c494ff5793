package dev.hopmail.runtime.log;

import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Instant;
import java.util.Arrays;

/** Standard output or error, behind a {@link LogQueue}. */
final class QueuedStream extends OutputStream {
    final LogQueue queue;
    private final PrintStream destination;
    /** Only the queue's thread uses it. */
    private boolean midLine;

    QueuedStream(String threadName, PrintStream destination) {
        this.destination = destination;
        queue = new LogQueue(threadName, this::reportGap);
    }

    @Override
    public void write(int oneByte) {
        write(new byte[] {(byte) oneByte}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        if (length == 0) {
            return;
        }
        byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
        long lines = 0;
        for (byte each : copy) {
            lines += each == '\n' ? 1 : 0;
        }
        queue.add(length, Math.max(1, lines), () -> {
            destination.writeBytes(copy);
            destination.flush();
            midLine = copy[length - 1] != '\n';
        });
    }

    private void reportGap(long lines) {
        destination.print((midLine ? "\n" : "") + Instant.now() + " WARN [log] " + ProcessLog.gapNotice(lines) + "\n");
        midLine = false;
    }
}
