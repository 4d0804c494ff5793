/** The participants of a run, one on each machine, and the fixed set of tasks that the coordinator can give them. */
@NullMarked
package dev.hopmail.bench.crew;

import org.jspecify.annotations.NullMarked;
