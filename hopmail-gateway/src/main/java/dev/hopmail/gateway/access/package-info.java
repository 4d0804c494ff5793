/** Who a request comes from. */
@NullMarked
package dev.hopmail.gateway.access;

import org.jspecify.annotations.NullMarked;
