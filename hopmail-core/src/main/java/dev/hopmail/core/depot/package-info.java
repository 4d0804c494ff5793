/**
 * The depot, or local home: everything about each agent in a district.
 *
 * <p>{@code DepotState} and the {@code *Rules} are the replicated state machine, which every member runs. They tell
 * {@code DepotEvents} what happened. {@code DepotLeader} and its parts react, and change state only by proposing.
 *
 * <p>A message passes {@code TurnRules} and {@code OutboxSender} at its sender's depot, then {@code Router}, {@code Mailroom}
 * and {@code EarlyDelivery} at its receiver's, and {@code TurnRules} again. {@code MailRules} saves one that cannot go straight
 * to its host, and {@code HostSessions} delivers it. An outside sender's passes {@code EarlyPosts}, {@code ClientRequests} and
 * {@code ClientRules}.
 *
 * <p>A hop passes {@code Departures}, {@code HopRules} at both ends, {@code HostSessions} and {@code Reports}.
 */
@NullMarked
package dev.hopmail.core.depot;

import org.jspecify.annotations.NullMarked;
