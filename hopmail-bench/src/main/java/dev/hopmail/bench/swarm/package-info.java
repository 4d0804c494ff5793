/** Runs many real hosts in one process, each with its own identity and links, and does faults to single ones. */
@NullMarked
package dev.hopmail.bench.swarm;

import org.jspecify.annotations.NullMarked;
