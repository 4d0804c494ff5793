/** The operator's side of a failover between two sites, and of the lost site's return. */
@NullMarked
package dev.hopmail.core.failover;

import org.jspecify.annotations.NullMarked;
