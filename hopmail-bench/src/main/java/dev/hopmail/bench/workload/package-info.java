/** Workload files, as {@code workloads/README.md} defines them. Times are microseconds from time zero. */
@NullMarked
package dev.hopmail.bench.workload;

import org.jspecify.annotations.NullMarked;
