/** Stores Java values as JSON, so that what is read equals what was written. Not for agents to call. */
@NullMarked
package dev.hopmail.api.json;

import org.jspecify.annotations.NullMarked;
