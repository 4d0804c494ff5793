/** Mail under a source's own positions: what is sent, what an agent remembers of it, and how a replay is judged. */
@NullMarked
package dev.hopmail.core.source;

import org.jspecify.annotations.NullMarked;
