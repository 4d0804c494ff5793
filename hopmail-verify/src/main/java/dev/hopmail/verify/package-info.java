/** Records what clients and devices see while a cluster fails, and checks that against each promise. */
@NullMarked
package dev.hopmail.verify;

import org.jspecify.annotations.NullMarked;
