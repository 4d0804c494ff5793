package dev.hopmail.runtime.net;

import dev.hopmail.core.link.FrameQueue;
import dev.hopmail.core.node.Frame;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelFuture;
import java.util.function.Function;

/**
 * Moves a link's queue into its socket, one write at a time, since no frame can pass what has been written. Writes
 * grow while the socket takes them whole, so a fast line costs few system calls.
 */
final class SocketWriter {
    private static final int LEAST_BYTES = Frame.FRAGMENT_BYTES;
    private static final int MOST_BYTES = 256 << 10;
    private static final int MOST_WRITES_IN_A_BURST = 8;
    private static final int ROOM_FOR_HEADERS = 256;

    private final FrameQueue queue;
    private final Function<ByteBuf, ChannelFuture> socket;
    private final Runnable onWritable;
    private int writeBytes = LEAST_BYTES;
    private int unwrittenBytes;

    SocketWriter(FrameQueue queue, Function<ByteBuf, ChannelFuture> socket, Runnable onWritable) {
        this.queue = queue;
        this.socket = socket;
        this.onWritable = onWritable;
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
        int expected = (int) Math.min(queue.bytes(), writeBytes + Frame.FRAGMENT_BYTES);
        ByteBuf buffer = ByteBufAllocator.DEFAULT.directBuffer(expected + ROOM_FOR_HEADERS);
        FrameQueue.Sink sink = (_, bytes, offset, length) -> buffer.writeBytes(bytes, offset, length);
        boolean more = true;
        while (more && buffer.readableBytes() < writeBytes) {
            more = queue.take(sink);
        }
        int length = buffer.readableBytes();
        ChannelFuture written = socket.apply(buffer);
        if (written.isSuccess()) {
            writeBytes = more ? Math.min(2 * writeBytes, MOST_BYTES) : writeBytes;
            return;
        }
        writeBytes = LEAST_BYTES;
        unwrittenBytes = length;
        // After a failure it stays blocked, and the channel closes.
        var _ = written.addListener(done -> {
            if (done.isSuccess()) {
                unwrittenBytes = 0;
                onWritable.run();
            }
        });
    }

    int unwrittenBytes() {
        return unwrittenBytes;
    }
}
