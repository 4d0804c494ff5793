package dev.hopmail.core.backup;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Which cuts stay: the newest {@code cuts}, and those within {@code age} of the newest. */
public record Retention(int cuts, Duration age) {
    private static final long MINUTE_MICROS = TimeUnit.MINUTES.toMicros(1);

    public Retention {
        if (cuts < 1) {
            throw new IllegalArgumentException("at least one cut must be kept");
        }
    }

    /** Of cuts that are over a minute old, {@code age} keeps only the first of each minute, or their number had no bound. */
    List<Manifest> expired(List<Manifest> oldestFirst) {
        List<Manifest> expired = new ArrayList<>();
        long lastMinute = -1;
        for (Manifest manifest : oldestFirst.subList(0, Math.max(0, oldestFirst.size() - cuts))) {
            long ageMicros = oldestFirst.getLast().beganMicros() - manifest.beganMicros();
            long minute = manifest.beganMicros() / MINUTE_MICROS;
            if (age.isZero()
                    || ageMicros > TimeUnit.MICROSECONDS.convert(age)
                    || (ageMicros > MINUTE_MICROS && minute == lastMinute)) {
                expired.add(manifest);
            }
            lastMinute = minute;
        }
        return expired;
    }
}
