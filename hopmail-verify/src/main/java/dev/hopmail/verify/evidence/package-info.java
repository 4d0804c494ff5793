/** All that a run saw from outside the cluster. */
@NullMarked
package dev.hopmail.verify.evidence;

import org.jspecify.annotations.NullMarked;
