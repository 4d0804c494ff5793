/** Breaks a cluster on this machine. */
@NullMarked
package dev.hopmail.verify.fault;

import org.jspecify.annotations.NullMarked;
