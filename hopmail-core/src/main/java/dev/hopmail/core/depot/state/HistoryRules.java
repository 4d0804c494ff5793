package dev.hopmail.core.depot.state;

import dev.hopmail.api.Outcome;
import dev.hopmail.api.Payload;
import dev.hopmail.core.depot.state.compat.OldRule;
import dev.hopmail.core.feed.Feed;
import dev.hopmail.core.feed.FeedItem;
import dev.hopmail.core.mail.Causes;
import dev.hopmail.core.mail.Content;
import dev.hopmail.core.mail.EncodedContent;
import dev.hopmail.core.mail.Outbox;
import dev.hopmail.core.node.FeedAddress;
import dev.hopmail.core.store.Name;
import dev.hopmail.core.uplink.Action;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/**
 * Writes an agent's history. Each record is a letter to its home, so it commits with what it tells of, hops with its
 * agent, arrives once and in order, and is waited for by a retirement.
 */
final class HistoryRules {
    /** A larger command is only named, so that a few cannot evict thousands of others. */
    private static final int COMMAND_BYTES = 4 << 10;

    private HistoryRules() {}

    static void emitted(Rules rules, Resident agent, Action.Emit emit) {
        post(rules, agent, new FeedItem(Feed.EMITS, emit.topic(), "", Map.of(), emit.value(), emit.cause()));
    }

    static void rejected(Rules rules, Resident agent, String sender, Action.Reject reject) {
        Payload message = reject.message();
        boolean whole = message.bytes().length == reject.bytes();
        Map<String, String> details = Map.of(
                "sender",
                sender,
                "reason",
                reject.reason(),
                "cut",
                whole ? "" : (message.kind() + " of " + reject.bytes() + " bytes").strip());
        // The start of some JSON is none.
        Payload value = whole ? message : new Payload("", message.bytes());
        post(rules, agent, new FeedItem(Feed.REJECTS, "rejected", "", details, value, reject.cause()));
    }

    /** Its latest effect. */
    static void recorded(Rules rules, Resident agent, Action.Act act) {
        if (act.read()) {
            return;
        }
        boolean fits = act.command().bytes().length <= COMMAND_BYTES;
        Map<String, String> details = Map.of(
                "id", act.id(agent.name, agent.effects.recorded()),
                "connector", act.connector(),
                "host", act.host(),
                "input", act.input(),
                "bundle", Long.toString(act.bundle()),
                "command",
                        fits
                                ? ""
                                : (act.command().kind() + " of " + act.command().bytes().length + " bytes").strip());
        post(
                rules,
                agent,
                new FeedItem(
                        Feed.COMMANDS, "recorded", act.device(), details, fits ? act.command() : null, act.cause()));
    }

    /** {@code effect} is as it was before: one that was unknown already has now been resolved. */
    static void ended(Rules rules, Resident agent, Effects.Pending effect, Outcome outcome) {
        Map<String, String> details = Map.of(
                "id",
                outcome.id(),
                "status",
                outcome.status().name().toLowerCase(Locale.ROOT),
                "detail",
                outcome.detail());
        post(
                rules,
                agent,
                new FeedItem(
                        Feed.COMMANDS,
                        effect.unknown() ? "resolved" : "ended",
                        outcome.device(),
                        details,
                        null,
                        Causes.traceparent(effect.act().cause())));
    }

    /** So many of its messages have come back. */
    static void returned(Rules rules, Resident agent, String receiver, int messages, String reason) {
        if (messages > 0) {
            Map<String, String> details =
                    Map.of("receiver", receiver, "messages", Integer.toString(messages), "reason", reason);
            post(rules, agent, new FeedItem(Feed.AGENTS, "returned", "", details, null, null));
        }
    }

    static void post(Rules rules, Resident agent, FeedItem item) {
        if (rules.follows(OldRule.NO_HISTORY)) {
            return;
        }
        Name home = Name.of(FeedAddress.of(agent.name));
        Outbox outbox = agent.outbox();
        outbox.add(
                home,
                outbox.issue(rules.micros),
                rules.micros,
                EncodedContent.of(new Content(item.toPayload(), null)),
                null);
        if (rules.listening()) {
            // Never as a lone letter. That is settled by its sender's attachment, and a paused agent has none.
            rules.events.outboxChanged(agent, Objects.requireNonNull(outbox.queueFor(home)));
        }
    }
}
