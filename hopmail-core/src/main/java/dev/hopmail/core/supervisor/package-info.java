/** The supervisor, which follows the roster on each server and runs that server's members. */
@NullMarked
package dev.hopmail.core.supervisor;

import org.jspecify.annotations.NullMarked;
