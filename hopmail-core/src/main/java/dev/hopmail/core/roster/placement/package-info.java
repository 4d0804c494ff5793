/** Where members and hosts should be, and the moves that bring them there. */
@NullMarked
package dev.hopmail.core.roster.placement;

import org.jspecify.annotations.NullMarked;
