/** The cluster's status, polled once for any number of viewers. */
@NullMarked
package dev.hopmail.gateway.status;

import org.jspecify.annotations.NullMarked;
