/** The host: runs agents' turns on a working copy, and keeps nothing that only it has. */
@NullMarked
package dev.hopmail.core.host;

import org.jspecify.annotations.NullMarked;
