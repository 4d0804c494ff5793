/** Runs nodes on real threads, and their links on mutual TLS. */
@NullMarked
package dev.hopmail.runtime.net;

import org.jspecify.annotations.NullMarked;
