/** A depot leader's part in holds: it keeps them, spreads them, and says where they are in force. */
@NullMarked
package dev.hopmail.core.depot.leader.hold;

import org.jspecify.annotations.NullMarked;
