/** Seeds in which bridges and connectors replay logs under faults. */
@NullMarked
package dev.hopmail.sim.source;

import org.jspecify.annotations.NullMarked;
