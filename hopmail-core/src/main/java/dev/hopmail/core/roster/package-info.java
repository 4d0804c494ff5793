/** The roster, which keeps the cluster map and code bundles, and the supervisor that follows it on each server. */
@NullMarked
package dev.hopmail.core.roster;

import org.jspecify.annotations.NullMarked;
