/** Clients' reads, and status. */
@NullMarked
package dev.hopmail.core.depot.leader.query;

import org.jspecify.annotations.NullMarked;
