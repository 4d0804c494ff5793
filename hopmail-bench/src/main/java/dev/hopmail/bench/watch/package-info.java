/** What the coordinator learns while a run goes on: where agents are, who leads, the time, and what is being used. */
@NullMarked
package dev.hopmail.bench.watch;

import org.jspecify.annotations.NullMarked;
