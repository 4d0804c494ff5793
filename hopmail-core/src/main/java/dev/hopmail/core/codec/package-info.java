/** The one binary encoding of records, for the wire and the disk. */
@NullMarked
package dev.hopmail.core.codec;

import org.jspecify.annotations.NullMarked;
