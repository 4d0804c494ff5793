/** Judges evidence. Nothing here talks to a cluster. */
@NullMarked
package dev.hopmail.verify.check;

import org.jspecify.annotations.NullMarked;
