/** Finding an agent: envelopes, hints, reports to the home, and the way back to a client. */
@NullMarked
package dev.hopmail.core.route;

import org.jspecify.annotations.NullMarked;
