/** Hopmail over HTTP: a server's gateway, and the console on an operator's own machine. */
@NullMarked
package dev.hopmail.gateway;

import org.jspecify.annotations.NullMarked;
