package dev.hopmail.core.home;

import dev.hopmail.core.feed.Feed;
import dev.hopmail.core.feed.FeedItem;
import dev.hopmail.core.feed.Feeds;
import dev.hopmail.core.feed.KeptRecord;
import dev.hopmail.core.group.EntryHeader;
import dev.hopmail.core.mail.Lanes;
import dev.hopmail.core.parcel.Newborn;
import dev.hopmail.core.route.Body;
import java.util.Map;

/** The rules by which a home's committed records add to its feeds. */
final class Chronicle {
    /** Entries of earlier formats left no history when they first committed, so they must leave none when replayed. */
    private static final int FIRST_FORMAT = 5;

    /** How far a history is saved once it has its retirement. */
    static final long CLOSED = Long.MAX_VALUE;

    private final Names names;
    private final Feeds feeds;
    private int format;
    private long micros;

    Chronicle(Names names, Feeds feeds) {
        this.names = names;
        this.feeds = feeds;
    }

    void beginEntry(EntryHeader header) {
        format = header.format();
        micros = header.micros();
    }

    void created(Newborn newborn) {
        Map<String, String> details = Map.of("type", newborn.type(), "host", newborn.host(), "by", newborn.creator());
        String cause = newborn.letters().isEmpty()
                ? null
                : newborn.letters().getFirst().cause();
        write(newborn.name(), 0, new FeedItem(Feed.AGENTS, "created", "", details, null, cause));
    }

    void close(String agent) {
        HomeItem.Name name = names.get(agent);
        if (name != null && saved(name) != CLOSED) {
            retired(name);
            names.put(name.withHistory(CLOSED));
        }
    }

    void retired(HomeItem.Name name) {
        if (saved(name) != CLOSED) {
            write(name.agent(), name.history() + 1, new FeedItem(Feed.AGENTS, "retired", "", Map.of(), null, null));
        }
    }

    private void write(String agent, long sequence, FeedItem item) {
        if (format >= FIRST_FORMAT) {
            feeds.append(new KeptRecord(agent, sequence, micros, item));
        }
    }

    void append(Body.Mail mail) {
        HomeItem.Name name = names.get(mail.sender());
        if (name != null && mail.seq() > saved(name) && mail.prev() <= saved(name)) {
            names.put(name.withHistory(mail.seq()));
            feeds.append(new KeptRecord(
                    name.agent(),
                    mail.seq(),
                    mail.letter().sentMicros(),
                    FeedItem.of(mail.letter().payload())));
        }
    }

    boolean knows(String agent) {
        return names.isTaken(agent);
    }

    /** The number through which that agent's history is saved. */
    long saved(String agent) {
        HomeItem.Name name = names.get(agent);
        return name == null ? Lanes.NONE : saved(name);
    }

    /** An agent ends only once its outbox is empty, so whatever comes later is a stray copy. */
    private static long saved(HomeItem.Name name) {
        return name.retired() ? CLOSED : name.history();
    }
}
