package dev.hopmail.verify.agent;

import java.util.Base64;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Contents that a seed fixes and that never repeat, so a stale, shifted or foreign byte shows. */
public final class Filler {
    private Filler() {}

    /** Under {@code bound}, with each power of two as likely as the next. */
    public static int size(RandomGenerator random, int bound) {
        return (int) Math.pow(bound, random.nextDouble()) - 1;
    }

    static byte[] bytes(long seed, int size) {
        byte[] bytes = new byte[size];
        new SplittableRandom(seed).nextBytes(bytes);
        return bytes;
    }

    public static String text(long seed, int size) {
        return Base64.getUrlEncoder()
                .encodeToString(bytes(seed, size / 4 * 3 + 3))
                .substring(0, size);
    }
}
