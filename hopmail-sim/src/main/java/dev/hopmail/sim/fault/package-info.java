/** What goes wrong during a run. */
@NullMarked
package dev.hopmail.sim.fault;

import org.jspecify.annotations.NullMarked;
