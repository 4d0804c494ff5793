/** The roster's leader, which decides changes to the cluster map and to code bundles. */
@NullMarked
package dev.hopmail.core.roster;

import org.jspecify.annotations.NullMarked;
