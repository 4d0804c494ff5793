/** JSON, problems, limits and headers: what every route shares. */
@NullMarked
package dev.hopmail.gateway.http;

import org.jspecify.annotations.NullMarked;
