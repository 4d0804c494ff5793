/** The host: runs agents' turns on a working copy, and keeps nothing that only it has but its record of commands. */
@NullMarked
package dev.hopmail.core.host;

import org.jspecify.annotations.NullMarked;
