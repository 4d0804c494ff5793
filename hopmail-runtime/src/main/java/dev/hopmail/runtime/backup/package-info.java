/** Backups in a real folder. */
@NullMarked
package dev.hopmail.runtime.backup;

import org.jspecify.annotations.NullMarked;
