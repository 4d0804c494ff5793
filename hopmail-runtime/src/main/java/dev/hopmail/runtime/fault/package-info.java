/** Faults and traces for tests and benchmarks. None of it acts unless a process was started with {@code --testing}. */
@NullMarked
package dev.hopmail.runtime.fault;

import org.jspecify.annotations.NullMarked;
