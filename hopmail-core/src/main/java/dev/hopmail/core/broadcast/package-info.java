/** The built-in agents that carry out a broadcast. They use only what any agent can. */
@NullMarked
package dev.hopmail.core.broadcast;

import org.jspecify.annotations.NullMarked;
