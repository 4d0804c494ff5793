/** Attempts at agents' effects, from their commit to their outcome. */
@NullMarked
package dev.hopmail.core.depot.leader.effect;

import org.jspecify.annotations.NullMarked;
