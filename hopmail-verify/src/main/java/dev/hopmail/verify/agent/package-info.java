/** The agent that the check runs, written against the public API alone. */
@NullMarked
package dev.hopmail.verify.agent;

import org.jspecify.annotations.NullMarked;
