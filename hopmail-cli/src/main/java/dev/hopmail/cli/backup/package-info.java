/** The commands that take and check backups. */
@NullMarked
package dev.hopmail.cli.backup;

import org.jspecify.annotations.NullMarked;
