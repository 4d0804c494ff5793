/** A small private cluster that a server runs before it leads a busy depot, so that its code is compiled by then. See journal/rehearsal.md. */
@NullMarked
package dev.hopmail.runtime.rehearsal;

import org.jspecify.annotations.NullMarked;
