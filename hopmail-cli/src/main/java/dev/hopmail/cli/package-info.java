/** The {@code hopmail} command, and what its subcommands share. */
@NullMarked
package dev.hopmail.cli;

import org.jspecify.annotations.NullMarked;
