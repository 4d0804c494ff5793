package dev.hopmail.core.source;

import dev.hopmail.core.codec.Since;

/**
 * What a spool knows of an event that another spool may have had too.
 *
 * @param digest of the device's time and the content, or {@link #NO_DIGEST} if its repeats cannot be known
 * @param takenMicros when the spool took it, by its host's clock
 * @param unique whether its connector says that no other event equals it
 */
@Since(9)
public record Sighting(long digest, long takenMicros, boolean unique) {
    public static final long NO_DIGEST = 0;
}
