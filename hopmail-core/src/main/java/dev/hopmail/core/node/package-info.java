/** The boundary between the protocol and whatever drives it: real sockets and clocks, or the simulator. */
@NullMarked
package dev.hopmail.core.node;

import org.jspecify.annotations.NullMarked;
