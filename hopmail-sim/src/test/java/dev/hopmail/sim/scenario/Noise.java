package dev.hopmail.sim.scenario;

import java.util.concurrent.ThreadLocalRandom;

/** For turns that must be large. A value that is like the one before it would be sent as a small delta. */
final class Noise {
    private Noise() {}

    static byte[] bytes(int length) {
        byte[] bytes = new byte[length];
        ThreadLocalRandom.current().nextBytes(bytes);
        return bytes;
    }
}
