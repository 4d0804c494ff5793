package dev.hopmail.core.parcel;

import dev.hopmail.core.codec.Slice;

/**
 * The next bytes of a part of a parcel, which has {@code partBytes} in all and can be decoded by itself.
 *
 * @param mail whether the part is of its agent's backlog, and not of its cargo
 */
public record Fragment(boolean mail, int partBytes, Slice bytes) {}
