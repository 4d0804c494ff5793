/** One checker for each promise. They see only what agents, clients and devices saw, and which turns committed. */
@NullMarked
package dev.hopmail.sim.check;

import org.jspecify.annotations.NullMarked;
