/** The roster, which keeps the cluster map and code bundles, and the steward that follows it on each server. */
@NullMarked
package dev.hopmail.core.roster;

import org.jspecify.annotations.NullMarked;
