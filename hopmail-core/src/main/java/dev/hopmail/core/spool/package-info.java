/** Stores devices' events on their host's disk, and forwards them as a source's records. */
@NullMarked
package dev.hopmail.core.spool;

import org.jspecify.annotations.NullMarked;
