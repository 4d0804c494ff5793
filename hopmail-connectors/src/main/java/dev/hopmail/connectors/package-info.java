/** The connectors that a host can be configured with: {@link dev.hopmail.connectors.Connectors}. */
@NullMarked
package dev.hopmail.connectors;

import org.jspecify.annotations.NullMarked;
