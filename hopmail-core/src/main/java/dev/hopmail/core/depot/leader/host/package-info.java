/** Sessions with hosts, and the release of effects. */
@NullMarked
package dev.hopmail.core.depot.leader.host;

import org.jspecify.annotations.NullMarked;
