package dev.hopmail.runtime.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/**
 * The memory through which all of one loop's connections read and write. Nothing stays in it from one call to the next,
 * so it is always in the processor's cache, and an idle link owns none.
 */
final class SocketBuffers {
    /** The most that one read takes, and about the most that one write gives. */
    static final int BYTES = 128 << 10;

    /** More than any record of TLS, and than any record of a link. */
    private static final int RECORD_BYTES = 32 << 10;

    final ByteBuffer cipherIn = ByteBuffer.allocateDirect(BYTES);
    /** The same memory, for Netty to read into. */
    final ByteBuf received = Unpooled.wrappedBuffer(cipherIn);

    final ByteBuffer recordIn = ByteBuffer.allocateDirect(RECORD_BYTES);
    final ByteBuffer plainIn = ByteBuffer.allocate(BYTES);
    final ByteBuffer plainOut = ByteBuffer.allocateDirect(BYTES + RECORD_BYTES);
    final ByteBuffer cipherOut = ByteBuffer.allocateDirect(BYTES + 2 * RECORD_BYTES);
    /** Asking for it with each write would be a call back into the JVM. */
    final long cipherOutAddress = MemorySegment.ofBuffer(cipherOut).address();
}
