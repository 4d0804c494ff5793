/** What only a leader does. It reacts to committed events, and changes state only by proposing. */
@NullMarked
package dev.hopmail.core.depot.leader;

import org.jspecify.annotations.NullMarked;
