package dev.hopmail.runtime.net;

import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.node.Era;
import dev.hopmail.core.node.Levels;
import dev.hopmail.core.node.Release;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What opens a link: a {@link Hello} and a {@link Standing} from the end that dialled, and the same from the server with a
 * {@link Welcome}. Every version keeps these layouts, so that a mismatch can be named.
 */
public final class Greeting {
    static final int MAX_BYTES = 2 << 10;
    static final Codec<Hello> HELLO = Codec.of(Hello.class);
    static final Codec<Welcome> WELCOME = Codec.of(Welcome.class);

    static final Codec<Standing> STANDING = Codec.of(Standing.class);

    /** Earlier versions neither send a {@link Standing} nor expect one. */
    static final int FIRST_WITH_STANDING = 6;

    private Greeting() {}

    /** The cluster as that process's greetings name it. */
    static String clusterOf(Network network) {
        return network.eras().inDrill() ? network.cluster() + " (a drill)" : network.cluster();
    }

    /** Each behind its length. */
    static <T> ByteBuffer encode(Codec<T> codec, T greeting, @Nullable Standing standing) {
        List<byte[]> parts = standing == null
                ? List.of(codec.encode(greeting))
                : List.of(codec.encode(greeting), STANDING.encode(standing));
        ByteBuffer out = ByteBuffer.allocate(
                parts.stream().mapToInt(part -> Integer.BYTES + part.length).sum());
        parts.forEach(part -> out.putInt(part.length).put(part));
        return out.flip();
    }

    /**
     * What its sender runs, and its era.
     *
     * @param level as {@link Levels#known}
     * @param aside as {@link dev.hopmail.core.node.Eras#apart}
     */
    public record Standing(Release release, int level, Era era, boolean aside) {
        static Standing of(Levels levels, Era era, boolean aside) {
            return new Standing(levels.release(), levels.known(), era, aside);
        }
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
