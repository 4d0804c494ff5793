package dev.hopmail.core.node;

import dev.hopmail.core.codec.Codec;
import java.util.List;

/**
 * A build of Hopmail, and the levels at which it can work in a cluster. Greetings carry it, so its layout never changes.
 *
 * @param name empty for a process that has not said what it runs
 */
public record Release(String name, int oldest, int newest) {
    public static final Release UNKNOWN = new Release("", 0, 0);

    /** The first release of each level, from {@link Codec#FIRST_LEVEL} on. */
    private static final List<String> FIRSTS = List.of("0.5.0-rc1", "0.5.0", "0.6.0", "0.7.0", "0.8.0");

    public static final Release CURRENT = of("0.8.0", Codec.FORMAT);

    public Release {
        if (!name.matches("[0-9A-Za-z.+-]{0,32}") || oldest < 0 || oldest > newest) {
            throw new IllegalArgumentException("that is no release");
        }
    }

    /** Each speaks its own level and the one before. */
    private static Release of(String name, int level) {
        return new Release(name, Math.max(Codec.FIRST_LEVEL, level - 1), level);
    }

    /** The one that brought that level, which this release must know. */
    public static Release firstOf(int level) {
        return of(FIRSTS.get(level - Codec.FIRST_LEVEL), level);
    }

    public boolean speaks(int level) {
        return oldest <= level && level <= newest;
    }
}
