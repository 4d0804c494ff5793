package dev.hopmail.runtime.net;

import dev.hopmail.core.codec.Codec;
import java.nio.ByteBuffer;

/** The first frame in each direction. Every version keeps these two layouts, so that a mismatch can be named. */
public final class Greeting {
    static final int MAX_BYTES = 2 << 10;
    static final Codec<Hello> HELLO = Codec.of(Hello.class);
    static final Codec<Welcome> WELCOME = Codec.of(Welcome.class);

    private Greeting() {}

    /** Behind its length. */
    static <T> ByteBuffer encode(Codec<T> codec, T greeting) {
        byte[] bytes = codec.encode(greeting);
        return ByteBuffer.allocate(Integer.BYTES + bytes.length)
                .putInt(bytes.length)
                .put(bytes)
                .flip();
    }

    /** From the end that dialled. */
    public record Hello(int version, String cluster, int wantedGroup, int ownGroup) {}

    /**
     * From the server.
     *
     * @param refusal empty if frames may follow
     * @param routine whether the refusal is one that a healthy cluster gives too
     */
    public record Welcome(String refusal, boolean routine) {
        static final Welcome YES = new Welcome("", true);
    }
}
