/** The roster's replicated state, and the records that change it. */
@NullMarked
package dev.hopmail.core.roster.state;

import org.jspecify.annotations.NullMarked;
