/** Time, processes and the network, on one thread. Knows nothing of the protocol. */
@NullMarked
package dev.hopmail.sim.world;

import org.jspecify.annotations.NullMarked;
