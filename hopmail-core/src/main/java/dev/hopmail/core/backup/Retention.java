package dev.hopmail.core.backup;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Which cuts stay: the newest {@code cuts}, and those within {@code age} of the newest. */
public record Retention(int cuts, Duration age) {
    private static final long MINUTE_MICROS = TimeUnit.MINUTES.toMicros(1);

    public Retention {
        if (cuts < 1) {
            throw new IllegalArgumentException("at least one cut must be kept");
        }
    }

    /**
     * A cut's age is the least that any clock gives it: the backup's, or a group's. Of cuts that are over a minute old,
     * {@code age} keeps only the first of each minute, or their number had no bound.
     *
     * @param clocks by group, its leader's time at the newest cut
     */
    List<Manifest> expired(List<Manifest> oldestFirst, Map<Integer, Long> clocks) {
        List<Manifest> expired = new ArrayList<>();
        long lastMinute = -1;
        for (Manifest manifest : oldestFirst.subList(0, Math.max(0, oldestFirst.size() - cuts))) {
            List<Long> ages = agesOf(manifest, oldestFirst.getLast(), clocks);
            long minute = manifest.beganMicros() / MINUTE_MICROS;
            if (age.isZero()
                    || Collections.min(ages) > TimeUnit.MICROSECONDS.convert(age)
                    || (minute == lastMinute && ages.stream().allMatch(micros -> Math.abs(micros) > MINUTE_MICROS))) {
                expired.add(manifest);
            }
            lastMinute = minute;
        }
        return expired;
    }

    private static List<Long> agesOf(Manifest cut, Manifest newest, Map<Integer, Long> clocks) {
        List<Long> ages = new ArrayList<>(List.of(newest.beganMicros() - cut.beganMicros()));
        for (Manifest.Part part : cut.parts()) {
            long then = part.micros() == 0 ? cut.beganMicros() : part.micros();
            ages.add(clocks.getOrDefault(part.group(), newest.beganMicros()) - then);
        }
        return ages;
    }
}
