/** What the connectors, the bridges and the servers share of reaching other machines. Not for agents to call. */
@NullMarked
package dev.hopmail.api.net;

import org.jspecify.annotations.NullMarked;
