/** Requests that clients and hosts make of servers, and their answers. */
@NullMarked
package dev.hopmail.core.call;

import org.jspecify.annotations.NullMarked;
