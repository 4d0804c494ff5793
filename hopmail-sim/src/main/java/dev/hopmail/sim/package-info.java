/** Seeded runs of the production core under faults. {@link dev.hopmail.sim.Simulation} is one run. */
@NullMarked
package dev.hopmail.sim;

import org.jspecify.annotations.NullMarked;
