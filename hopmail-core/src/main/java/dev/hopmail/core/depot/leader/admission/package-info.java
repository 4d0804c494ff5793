/** What a depot lets in: windows for turns, and the room in its heap and on its disk. */
@NullMarked
package dev.hopmail.core.depot.leader.admission;

import org.jspecify.annotations.NullMarked;
