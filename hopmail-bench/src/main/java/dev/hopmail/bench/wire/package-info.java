/** Typed calls over a socket, for the breaker and between the bench's participants. */
@NullMarked
package dev.hopmail.bench.wire;

import org.jspecify.annotations.NullMarked;
