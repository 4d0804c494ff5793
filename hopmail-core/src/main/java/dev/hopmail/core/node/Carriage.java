package dev.hopmail.core.node;

import dev.hopmail.core.codec.Tag;

/** Encoded frames from one group's member to another group's, on the connection that their two servers share. */
@Tag(120)
public record Carriage(int from, int to, byte[] frames) implements Frame {}
