package dev.hopmail.core.codec;

import java.io.ByteArrayOutputStream;
import java.util.Random;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** For tests that compare a reader in place with decoding. */
public final class Damage {
    private Damage() {}

    /** Changes, adds or drops one byte. */
    public static byte[] to(byte[] sound, Random random) {
        int at = random.nextInt(sound.length);
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        out.write(sound, 0, at);
        switch (random.nextInt(5)) {
            case 0 -> out.write(random.nextInt(256));
            case 1 -> out.write(sound[at] ^ (1 << random.nextInt(8)));
            // The same number, spelled with a byte to spare.
            case 2 -> out.writeBytes(new byte[] {(byte) (sound[at] | 0x80), 0});
            case 3 -> out.write(sound[at] + 1);
            default -> {}
        }
        out.write(sound, at + 1, sound.length - at - 1);
        return out.toByteArray();
    }

    public static <T> @Nullable T unlessMalformed(Supplier<T> reading) {
        try {
            return reading.get();
        } catch (MalformedException e) {
            return null;
        }
    }
}
