package dev.hopmail.runtime.net;

import java.util.SplittableRandom;
import java.util.zip.Deflater;

/**
 * Times a fixed piece of work, so that servers' processors can be compared. Compression has the branches and table look-ups of
 * ordinary code. It is native, so it takes as long in a process that has just started as in a warm one.
 */
final class ProcessorProbe {
    private static final byte[] TEXT = text();

    private ProcessorProbe() {}

    private static byte[] text() {
        SplittableRandom random = new SplittableRandom(1);
        byte[] text = new byte[8 << 10];
        for (int i = 0; i < text.length; i++) {
            text[i] = (byte) random.nextInt(12);
        }
        return text;
    }

    static long nanos() {
        byte[] packed = new byte[TEXT.length];
        try (Deflater deflater = new Deflater()) {
            deflater.setInput(TEXT);
            deflater.finish();
            long start = System.nanoTime();
            deflater.deflate(packed);
            return System.nanoTime() - start;
        }
    }
}
