package dev.hopmail.core.source;

import dev.hopmail.core.codec.Since;

/**
 * How a spool knows an event that has its device's time, and that another spool may have had too.
 *
 * @param digest of the device's time and the content
 * @param takenMicros when the spool took it, by its host's clock
 * @param unique whether its connector says that no other event equals it
 */
@Since(9)
public record Sighting(long digest, long takenMicros, boolean unique) {}
