/** Sessions with hosts and agents: loading them, feeding them mail, and taking their turns. */
@NullMarked
package dev.hopmail.core.depot.leader.host;

import org.jspecify.annotations.NullMarked;
