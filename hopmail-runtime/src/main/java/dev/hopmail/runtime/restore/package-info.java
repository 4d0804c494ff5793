/** Finds what a restore starts from in folders, and connects it to real servers. */
@NullMarked
package dev.hopmail.runtime.restore;

import org.jspecify.annotations.NullMarked;
