/** Where a program starts with Hopmail: a client's connection, and the JVMs of child processes. */
@NullMarked
package dev.hopmail.runtime;

import org.jspecify.annotations.NullMarked;
