/** {@code hopmail bench}: runs a workload on real processes and checks every message. Start at {@link dev.hopmail.bench.Bench}. */
@NullMarked
package dev.hopmail.bench;

import org.jspecify.annotations.NullMarked;
