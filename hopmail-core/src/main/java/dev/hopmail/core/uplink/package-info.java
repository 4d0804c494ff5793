/** What a host and its depot's leader say to each other. An attachment's number stands for an agent's stay on one process. */
@NullMarked
package dev.hopmail.core.uplink;

import org.jspecify.annotations.NullMarked;
