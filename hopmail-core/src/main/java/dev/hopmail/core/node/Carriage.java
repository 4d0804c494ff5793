package dev.hopmail.core.node;

import dev.hopmail.core.codec.Tag;

/**
 * Encoded frames from one group's member to another group's, on a link that their two servers share. With no frames,
 * it says that the sending server runs no member of group {@code from}.
 */
@Tag(120)
public record Carriage(int from, int to, byte[] frames) implements Frame {}
