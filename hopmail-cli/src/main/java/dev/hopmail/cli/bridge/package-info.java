/** The commands that run bridges. */
@NullMarked
package dev.hopmail.cli.bridge;

import org.jspecify.annotations.NullMarked;
