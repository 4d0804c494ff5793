/** A station whose events go through spools, and the check that each acts once or is told of. */
@NullMarked
package dev.hopmail.sim.station;

import org.jspecify.annotations.NullMarked;
