/** Locates a fault on a distribution feeder, isolates it, and restores power on both sides of it. */
@NullMarked
package dev.hopmail.examples.feeder;

import org.jspecify.annotations.NullMarked;
