package dev.hopmail.core.parcel;

import dev.hopmail.core.codec.Slice;

/** The next bytes of a part of a parcel, which has {@code partBytes} in all and can be decoded by itself. */
public record Fragment(int partBytes, Slice bytes) {}
