/** The demo: a real local cluster, a host killed in the middle of a hop, and a checked ledger. */
@NullMarked
package dev.hopmail.cli.demo;

import org.jspecify.annotations.NullMarked;
