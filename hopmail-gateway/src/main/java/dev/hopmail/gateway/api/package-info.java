/** The routes of openapi.json. They keep no state, so a retry may go to any gateway. */
@NullMarked
package dev.hopmail.gateway.api;

import org.jspecify.annotations.NullMarked;
