/**
 * Containers for state that is long-lived and changes with every message. They keep it as bytes, or avoid storing a new
 * object into an old one, since the collector pays for each such store far more than the protocol does for the change.
 */
@NullMarked
package dev.hopmail.core.store;

import org.jspecify.annotations.NullMarked;
