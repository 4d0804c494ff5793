/** The client's side of the protocol: finds leaders and agents, and repeats each call until it is answered. */
@NullMarked
package dev.hopmail.core.client;

import org.jspecify.annotations.NullMarked;
