/**
 * The depot, or local home: everything about each agent in a district.
 *
 * <p>{@code DepotState} and the {@code *Rules} are the replicated state machine, which every member runs. They tell
 * {@code DepotEvents} what happened. {@code DepotLeader} and its parts react, and change state only by proposing.
 */
@NullMarked
package dev.hopmail.core.depot;

import org.jspecify.annotations.NullMarked;
