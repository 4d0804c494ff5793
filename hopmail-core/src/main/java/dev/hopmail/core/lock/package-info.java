/** What hosts, the roster and operators say to each other about devices that a restore has locked. */
@NullMarked
package dev.hopmail.core.lock;

import org.jspecify.annotations.NullMarked;
