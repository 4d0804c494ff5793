package dev.hopmail.core.depot;

import dev.hopmail.core.depot.leader.mail.AddressBook;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.core.node.Feature;
import dev.hopmail.core.route.Hints;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** What a depot's leader tells its successor of where agents live and which hosts are silent, and what the successor keeps of that until it leads. */
final class DepotBriefing {
    // As in GroupFrame.Briefing.
    private static final int HINTS = 0;
    private static final int ADDRESSES = 1;
    private static final int READINGS = 2;
    private static final int SILENCES = 3;

    /** No bulletin corrects a follower's book, and it takes much memory. */
    private static final long KEEP_NANOS = 5_000_000_000L;

    private record Topic(int number, Iterator<byte[]> pieces) {}

    private final GroupContext<?> context;
    private final Hints hints;
    private final Silences silences;
    private @Nullable AddressBook book;
    private long briefedAt;

    DepotBriefing(GroupContext<?> context, Hints hints, Silences silences) {
        this.silences = silences;
        this.context = context;
        this.hints = hints;
    }

    /** The book comes before the hints, since it tells of four times as many agents in a byte. */
    Iterator<GroupFrame.Briefing> of(AddressBook leaders) {
        Queue<Topic> topics = new ArrayDeque<>();
        if (context.env().levels().has(Feature.SILENT_DISTRICTS)) {
            topics.add(new Topic(SILENCES, silences.pieces()));
        }
        if (context.env().levels().has(Feature.ANSWERED_BRIEFINGS)) {
            topics.addAll(List.of(new Topic(ADDRESSES, leaders.addresses()), new Topic(READINGS, leaders.readings())));
        }
        topics.add(new Topic(HINTS, hints.pieces()));
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                while (!topics.isEmpty() && !topics.element().pieces().hasNext()) {
                    topics.remove();
                }
                return !topics.isEmpty();
            }

            @Override
            public GroupFrame.Briefing next() {
                var _ = hasNext();
                Topic topic = topics.element();
                return new GroupFrame.Briefing(topic.pieces().next(), topic.number());
            }
        };
    }

    void take(GroupFrame.Briefing briefing, DepotState state) {
        switch (briefing.topic()) {
            case HINTS -> hints.merge(briefing.piece());
            case ADDRESSES -> book(state).mergeAddresses(briefing.piece());
            case READINGS -> book(state).mergeReadings(briefing.piece());
            case SILENCES -> silences.take(briefing.piece());
            default -> {}
        }
    }

    private AddressBook book(DepotState state) {
        briefedAt = context.env().nanos();
        if (book == null) {
            book = new AddressBook(context, state);
        }
        return book;
    }

    void passTo(AddressBook leaders) {
        if (book != null) {
            leaders.inherit(book);
            book = null;
        }
    }

    void tick() {
        if (book != null && context.env().nanos() - briefedAt > KEEP_NANOS) {
            book = null;
        }
    }
}
