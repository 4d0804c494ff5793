/** Keeps a process's log and standard streams from holding up its work. */
@NullMarked
package dev.hopmail.runtime.log;

import org.jspecify.annotations.NullMarked;
