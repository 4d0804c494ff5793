/** History: the records that homes keep of their agents, and the cursors by which they are read. */
@NullMarked
package dev.hopmail.core.feed;

import org.jspecify.annotations.NullMarked;
