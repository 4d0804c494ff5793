/** The {@code bench} command. */
@NullMarked
package dev.hopmail.cli.bench;

import org.jspecify.annotations.NullMarked;
