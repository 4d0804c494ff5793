/** The replicated log: Raft with the restart rule. */
@NullMarked
package dev.hopmail.core.log;

import org.jspecify.annotations.NullMarked;
