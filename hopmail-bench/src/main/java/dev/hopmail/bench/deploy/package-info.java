/** Where a workload runs: its machines, servers and districts. */
@NullMarked
package dev.hopmail.bench.deploy;

import org.jspecify.annotations.NullMarked;
