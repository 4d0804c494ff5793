/** Devices that change host, and hosts that leave, while crews hold them and their outcomes are unknown. */
@NullMarked
package dev.hopmail.sim.register;

import org.jspecify.annotations.NullMarked;
