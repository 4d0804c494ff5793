/** What flow control is made of. All of it is soft state: a wrong window or grant costs time, never a right answer. */
@NullMarked
package dev.hopmail.core.flow;

import org.jspecify.annotations.NullMarked;
