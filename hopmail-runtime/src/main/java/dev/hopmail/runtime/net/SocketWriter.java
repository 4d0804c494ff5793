package dev.hopmail.runtime.net;

import dev.hopmail.core.link.FrameQueue;
import dev.hopmail.core.node.Frame;
import java.nio.ByteBuffer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Moves a link's queue into its socket, one write at a time, since no frame can pass what has been written. Writes
 * grow while the socket takes them whole, so a fast line costs few system calls.
 */
final class SocketWriter implements FrameQueue.Sink {
    private static final int LEAST_BYTES = Frame.FRAGMENT_BYTES;
    private static final int MOST_WRITES_IN_A_BURST = 16;

    private final FrameQueue queue;
    private final Supplier<SocketBuffers> buffers;
    private final Predicate<ByteBuffer> socket;
    private int writeBytes = LEAST_BYTES;
    private int unwrittenBytes;

    /** The socket answers as {@link Conduit#write} does. */
    SocketWriter(FrameQueue queue, Supplier<SocketBuffers> buffers, Predicate<ByteBuffer> socket) {
        this.queue = queue;
        this.buffers = buffers;
        this.socket = socket;
    }

    /** Says whether it stopped only to let the thread's other work run. */
    boolean write() {
        for (int writes = 0; unwrittenBytes == 0 && queue.bytes() > 0; writes++) {
            if (writes == MOST_WRITES_IN_A_BURST) {
                return true;
            }
            writeOnce();
        }
        return false;
    }

    private void writeOnce() {
        ByteBuffer buffer = buffers.get().plainOut.clear();
        boolean more = true;
        while (more && buffer.position() < writeBytes) {
            more = queue.take(this) && queue.bytes() > 0;
        }
        int length = buffer.position();
        if (socket.test(buffer.flip())) {
            writeBytes = more ? Math.min(2 * writeBytes, SocketBuffers.BYTES) : writeBytes;
        } else {
            writeBytes = LEAST_BYTES;
            unwrittenBytes = length;
        }
    }

    @Override
    public void accept(Frame.Priority lane, byte[] bytes, int offset, int length) {
        buffers.get().plainOut.put(bytes, offset, length);
    }

    /** The socket has taken all that it was given. */
    void drained() {
        unwrittenBytes = 0;
    }

    int unwrittenBytes() {
        return unwrittenBytes;
    }
}
