package dev.hopmail.bench.wire;

import dev.hopmail.core.codec.In;
import dev.hopmail.core.codec.Out;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A socket that carries numbered records, each behind its length. */
final class TaskWire implements AutoCloseable {
    private static final int MOST_BYTES = 256 << 20;

    /** A request, or the answer to one. A failed call has an {@code error} in place of a body. */
    public record Packet(long call, byte[] body, @Nullable String error) {}

    private final Socket socket;
    private final DataInputStream in;
    private final DataOutputStream out;

    TaskWire(Socket socket) throws IOException {
        this.socket = socket;
        socket.setTcpNoDelay(true);
        in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
    }

    synchronized void send(Packet packet) throws IOException {
        Out bytes = new Out(packet.body().length + 32);
        bytes.writeLong(packet.call());
        bytes.writeBytes(packet.body());
        bytes.writeString(Objects.requireNonNullElse(packet.error(), ""));
        out.writeInt(bytes.size());
        out.write(bytes.array(), 0, bytes.size());
        out.flush();
    }

    Packet receive() throws IOException {
        int length = in.readInt();
        if (length < 0 || length > MOST_BYTES) {
            throw new IOException("a packet claims " + length + " bytes");
        }
        In bytes = new In(in.readNBytes(length));
        long call = bytes.readLong();
        byte[] body = bytes.readBytes();
        String error = bytes.readString();
        return new Packet(call, body, error.isEmpty() ? null : error);
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
