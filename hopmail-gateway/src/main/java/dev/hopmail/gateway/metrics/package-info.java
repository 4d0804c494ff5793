/** One server's metrics and readiness. */
@NullMarked
package dev.hopmail.gateway.metrics;

import org.jspecify.annotations.NullMarked;
