/** What clients, the roster, depots and hosts share about devices that are off limits. */
@NullMarked
package dev.hopmail.core.hold;

import org.jspecify.annotations.NullMarked;
