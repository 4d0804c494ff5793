/** A simulated breaker that stores ids and fences, and the connector through which hosts reach it. */
@NullMarked
package dev.hopmail.bench.breaker;

import org.jspecify.annotations.NullMarked;
