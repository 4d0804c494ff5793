/** The server process: a supervisor, and the members of groups that it runs. */
@NullMarked
package dev.hopmail.runtime.server;

import org.jspecify.annotations.NullMarked;
