/** A host as a process: its threads, its code and its health endpoint. */
@NullMarked
package dev.hopmail.runtime.host;

import org.jspecify.annotations.NullMarked;
