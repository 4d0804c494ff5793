package dev.hopmail.core.group;

import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Link;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One node's links to its like on other servers: dialled on demand, and used in both directions. */
public final class Peers {
    private static final long REDIAL_NANOS = 50_000_000;
    private static final long MAX_REDIAL_NANOS = 400_000_000;
    private static final long REPLACE_NANOS = 1_000_000_000;
    // TCP backs off for minutes after a long outage, so an unanswered link is dialled afresh.
    private static final long UNANSWERED_NANOS = 4_000_000_000L;
    private static final long LULL_NANOS = 80_000_000;
    private static final long NEVER = Long.MIN_VALUE;

    /** Another node. */
    public static final class Peer {
        final String server;
        final int group;
        private @Nullable Link link;
        private @Nullable Link dialled;
        private long sentAt;
        private long heardAt;
        private long unansweredSince = NEVER;
        private long linkUnansweredSince = NEVER;
        /** The same as {@link #unansweredSince}, for frames that {@linkplain Frame#wantsAnswer want an answer}. */
        private long askedAt = NEVER;

        private long redialAt;
        private long redialNanos;

        private Peer(String server, int group, long now) {
            this.server = server;
            this.group = group;
            this.redialAt = now;
        }

        private boolean answered() {
            return unansweredSince == NEVER && linkUnansweredSince == NEVER && redialNanos == 0;
        }
    }

    private record Key(String server, int group) {}

    private final Env env;
    private final String self;
    private final Function<String, @Nullable String> addressOf;
    private final Map<Key, Peer> peers = new LinkedHashMap<>();
    private final Map<Link, Peer> byLink = new HashMap<>();
    // As of the last tick: reading the clock for every frame would cost more than the precision is worth.
    private long now;
    private long scanAt;
    private @Nullable Peer lastHeard;

    public Peers(Env env, String self, Function<String, @Nullable String> addressOf) {
        this.env = env;
        this.self = self;
        this.addressOf = addressOf;
        this.now = env.nanos();
        this.scanAt = now;
    }

    public Peer peer(String server, int group) {
        return peers.computeIfAbsent(new Key(server, group), _ -> new Peer(server, group, now));
    }

    /** False if there is no link and it is too soon to dial again, so that the frame is lost. */
    public boolean send(Peer peer, Frame frame) {
        return send(peer, frame, 0);
    }

    /** As {@link Link#send(Frame, long)}. */
    public boolean send(Peer peer, Frame frame, long waitNanos) {
        Link link = linkTo(peer);
        if (link == null) {
            return false;
        }
        link.send(frame, waitNanos);
        return sent(peer);
    }

    /** As {@link Link#sendSpaced}. */
    public boolean sendSpaced(Peer peer, Frame frame, long gapNanos) {
        Link link = linkTo(peer);
        if (link == null) {
            return false;
        }
        link.sendSpaced(frame, gapNanos);
        return sent(peer);
    }

    private boolean sent(Peer peer) {
        peer.sentAt = now;
        if (peer.unansweredSince == NEVER) {
            peer.unansweredSince = now;
        }
        if (peer.linkUnansweredSince == NEVER) {
            peer.linkUnansweredSince = now;
        }
        return true;
    }

    /** The one that the next frame will take, dialled if need be. */
    public @Nullable Link linkTo(Peer peer) {
        return peer.link != null ? peer.link : dial(peer);
    }

    /** The one that the next frame will take, if that is open already. */
    public @Nullable Link openLink(String server, int group) {
        Peer peer = peers.get(new Key(server, group));
        return peer == null || peer.link == null || peer.link.opening() ? null : peer.link;
    }

    /** Since it was last heard, or dialled. */
    long silentNanos(Peer peer) {
        return now - peer.heardAt;
    }

    /** It has just been sent a frame that {@linkplain Frame#wantsAnswer wants an answer}. */
    void asked(Peer peer) {
        if (peer.askedAt == NEVER) {
            peer.askedAt = now;
        }
    }

    /** For how long it has said nothing at all, since it was asked something. */
    long overdueNanos(Peer peer) {
        return peer.askedAt == NEVER ? 0 : now - peer.askedAt;
    }

    public long backlogBytes(Peer peer) {
        return peer.link == null ? 0 : peer.link.backlogBytes();
    }

    private @Nullable Link dial(Peer peer) {
        String address = addressOf.apply(peer.server);
        if (address == null || now - peer.redialAt < 0) {
            return null;
        }
        Link link = env.connect(peer.server, address, peer.group);
        byLink.put(link, peer);
        peer.link = link;
        peer.dialled = link;
        peer.heardAt = now;
        return link;
    }

    /** Notes a frame from another node, and adopts its link if there is no live one. */
    public Peer heard(Link link) {
        // Frames come in runs, and all but the first of a run change nothing.
        if (lastHeard != null && link.equals(lastHeard.link) && lastHeard.heardAt == now && lastHeard.answered()) {
            return lastHeard;
        }
        Peer peer = byLink.get(link);
        boolean fresh = peer == null;
        if (peer == null) {
            peer = peer(link.peer().name(), link.peerGroup());
            byLink.put(link, peer);
        }
        // Two that dial at once have two links. A change from one that is in use would reorder what it carries.
        long silentSince = fresh ? peer.heardAt : peer.linkUnansweredSince;
        if (peer.link == null
                || link.equals(peer.link)
                || givesWay(peer)
                || (silentSince != NEVER && now - silentSince > REPLACE_NANOS)) {
            peer.link = link;
            peer.heardAt = now;
            peer.linkUnansweredSince = NEVER;
        }
        peer.unansweredSince = NEVER;
        peer.askedAt = NEVER;
        peer.redialNanos = 0;
        lastHeard = peer;
        return peer;
    }

    /** On two links, each used one way, TCP's acknowledgments would find no packets to ride on. One side changes, in a lull. */
    private boolean givesWay(Peer peer) {
        return peer.dialled != null
                && peer.dialled.equals(peer.link)
                && self.compareTo(peer.server) > 0
                && now - peer.sentAt >= LULL_NANOS
                && peer.dialled.backlogBytes() == 0;
    }

    /** The node whose link this was, or null if it was nobody's current link. */
    public @Nullable Peer closed(Link link) {
        Peer peer = byLink.remove(link);
        if (peer == null || !link.equals(peer.link)) {
            return null;
        }
        peer.link = null;
        peer.linkUnansweredSince = NEVER;
        peer.unansweredSince = NEVER;
        peer.redialAt = now + peer.redialNanos;
        peer.redialNanos = Math.min(peer.redialNanos + REDIAL_NANOS, MAX_REDIAL_NANOS);
        return peer;
    }

    /** Gives {@code givenUp} each link that it closes for want of an answer, to pass on to {@link #closed}. */
    public void tick(Consumer<Link> givenUp) {
        now = env.nanos();
        if (now - scanAt < 0) {
            return;
        }
        // Whatever is sent from now on has longer.
        scanAt = now + UNANSWERED_NANOS;
        List<Link> silent = new ArrayList<>();
        for (Peer peer : peers.values()) {
            if (peer.link == null || peer.unansweredSince == NEVER) {
                continue;
            }
            long dueAt = peer.unansweredSince + UNANSWERED_NANOS;
            if (now - dueAt > 0) {
                silent.add(peer.link);
            } else if (dueAt - scanAt < 0) {
                scanAt = dueAt;
            }
        }
        for (Link link : silent) {
            link.close();
            givenUp.accept(link);
        }
    }
}
