/** The load that comes from clients: external streams, probes and lookups. */
@NullMarked
package dev.hopmail.bench.outside;

import org.jspecify.annotations.NullMarked;
