/** A whole deployment of the production core, in a simulated world. */
@NullMarked
package dev.hopmail.sim.cluster;

import org.jspecify.annotations.NullMarked;
