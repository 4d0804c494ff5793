/** A server's data folder: one write-ahead log that its members share, and a snapshot file for each. */
@NullMarked
package dev.hopmail.runtime.disk;

import org.jspecify.annotations.NullMarked;
