/** What operators, hosts, depots and supervisors say to the roster, and its answers. */
@NullMarked
package dev.hopmail.core.roster.protocol;

import org.jspecify.annotations.NullMarked;
