/** Agents, clients, operators and devices, all written against the public API. */
@NullMarked
package dev.hopmail.sim.load;

import org.jspecify.annotations.NullMarked;
