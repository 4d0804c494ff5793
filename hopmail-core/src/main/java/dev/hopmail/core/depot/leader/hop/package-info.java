/** Departures, reports to the home, rescues and drains. */
@NullMarked
package dev.hopmail.core.depot.leader.hop;

import org.jspecify.annotations.NullMarked;
