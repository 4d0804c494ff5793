package dev.hopmail.core.link;

import dev.hopmail.core.codec.Out;
import dev.hopmail.core.link.OutboundStream.Phase;
import dev.hopmail.core.link.RelayFrame.Contents;
import dev.hopmail.core.link.RelayFrame.Sealed;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.RelayBoard;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Sends a server's frames by relays while their own trunks would keep them waiting, and passes on other servers' frames.
 * Circuits see no difference: a stream that ends first repeats, on the direct trunk, all that may be missing. See journal/relays.md.
 */
final class Relaying {
    /** What this needs of {@link Trunks}. */
    interface Lines {
        /** Null unless a trunk to that server is open. */
        @Nullable
        Link open(String server);

        /** Begins to make one. */
        void dial(String server);

        void send(String server, Frame frame, long gapNanos);

        void hand(String from, TrunkFrame.OfCircuit frame);
    }

    /** A larger frame is worth its own packet. */
    private static final int MOST_FRAME_BYTES = 8 << 10;
    /** On any one link, for which a relay keeps nothing else. */
    private static final int MOST_BACKLOG_BYTES = 128 << 10;

    private static final long MOST_GAP_NANOS = 50_000_000;
    /** Beyond what the gaps, the lines and the wait for an acknowledgment explain. */
    private static final long LATE_NANOS = 30_000_000;

    private static final long REVIEW_NANOS = 250_000_000;
    private static final long OFFER_NANOS = 500_000_000;
    private static final long UNWANTED_NANOS = 2_000_000_000L;
    private static final long LEAST_REST_NANOS = 100_000_000;
    private static final long MOST_REST_NANOS = 30_000_000_000L;
    /** A stream that fails sooner than this doubles the rest before the next. */
    private static final long PROVEN_NANOS = 2_000_000_000L;

    /** This server and one other. */
    private static final class Pair {
        final String server;

        @Nullable
        OutboundStream out;

        @Nullable
        InboundStream in;

        long offerAt;
        long restNanos = LEAST_REST_NANOS;
        /** The quickest seen on the direct trunk. */
        long roundTripNanos = OFFER_NANOS;

        Pair(String server, long now) {
            this.server = server;
            offerAt = now;
        }
    }

    private final Env env;
    private final String self;
    private final RelayBoard board;
    private final Lines lines;
    private final RelayHealth health;
    private final Map<String, Pair> pairs = new LinkedHashMap<>();
    private final Out scratch = new Out(256);
    private long tickedAt;
    private long reviewAt;
    /** When a frame last would have waited long on its direct trunk. */
    private long wantedAt;

    Relaying(Env env, String self, RelayBoard board, Lines lines) {
        this.env = env;
        this.self = self;
        this.board = board;
        this.lines = lines;
        tickedAt = env.nanos();
        reviewAt = tickedAt;
        wantedAt = tickedAt - UNWANTED_NANOS;
        health = new RelayHealth(tickedAt);
    }

    /** False if the frame must go on the direct trunk, where it may wait that long. */
    boolean carry(String server, TrunkFrame.OfCircuit frame, long waitNanos) {
        long gapNanos = board.plan().gapNanos();
        boolean pays = gapNanos > 0
                && waitNanos >= 2 * gapNanos
                && waitNanos > Circuit.PATIENT_GAP_NANOS
                && waitNanos < Frame.LEISURE_NANOS;
        Pair pair = pays ? pair(server) : pairs.get(server);
        if (pair == null) {
            return false;
        }
        long now = env.nanos();
        wantedAt = pays ? now : wantedAt;
        OutboundStream out = pair.out;
        if (out == null) {
            if (pays && now - pair.offerAt >= 0) {
                offer(pair, now);
            }
            return false;
        }
        if (pays) {
            out.wantedAt = now;
        }
        if (out.phase != Phase.BEGUN && !begin(pair, out, now)) {
            return false;
        }
        boolean large = frame instanceof TrunkFrame.Carriage carriage
                && carriage.bytes().length() > MOST_FRAME_BYTES;
        if (large || !out.hasRoom() || !hasRoom(out.relay)) {
            giveUp(pair, out, now);
            return false;
        }
        sendBy(out.relay, server, step(pair, out, frame, now), Math.min(waitNanos, gapNanos));
        board.sent.incrementAndGet();
        return true;
    }

    private Pair pair(String server) {
        return pairs.computeIfAbsent(server, _ -> new Pair(server, env.nanos()));
    }

    private boolean hasRoom(String server) {
        Link link = lines.open(server);
        return link != null && link.backlogBytes() < MOST_BACKLOG_BYTES;
    }

    private @Nullable String relayFor(String server, long now) {
        for (String relay : board.plan().relays().getOrDefault(server, List.of())) {
            if (!relay.equals(server) && health.fit(relay, now)) {
                return relay;
            }
        }
        return null;
    }

    private void offer(Pair pair, long now) {
        pair.offerAt = now + REVIEW_NANOS;
        String relay = relayFor(pair.server, now);
        if (relay == null || lines.open(relay) == null || lines.open(pair.server) == null) {
            return;
        }
        byte[] key = Seal.keyFrom(env.secret());
        long stream = env.random().nextInt(1, Integer.MAX_VALUE);
        pair.out = new OutboundStream(relay, new Seal(stream, key, true), now);
        lines.send(pair.server, new RelayFrame.Offer(stream, relay, key), 0);
    }

    /** Its first step goes behind all earlier frames on the direct trunk, so that none of them is passed. */
    private boolean begin(Pair pair, OutboundStream out, long now) {
        Link direct = out.phase == Phase.ACCEPTED ? lines.open(pair.server) : null;
        if (direct == null || direct.backlogBytes() > 0) {
            return false;
        }
        out.phase = Phase.BEGUN;
        lines.send(pair.server, step(pair, out, null, now), 0);
        return true;
    }

    private Sealed step(Pair pair, OutboundStream out, TrunkFrame.@Nullable OfCircuit frame, long now) {
        InboundStream in = pair.in;
        // By another relay, that one's stall would be blamed on this one.
        Contents contents = in != null && frame != null && in.relay.equals(out.relay)
                ? new Contents(out.nextNumber(), frame, in.seal.stream, in.acknowledge())
                : new Contents(out.nextNumber(), frame, 0, 0);
        Sealed sealed = out.seal.close(contents, scratch);
        out.keep(sealed, now);
        return sealed;
    }

    private void sendBy(String relay, String server, Sealed sealed, long gapNanos) {
        lines.send(relay, new RelayFrame.Onward(server, (int) (gapNanos / 1_000), sealed), gapNanos);
    }

    private void end(Pair pair, OutboundStream out) {
        pair.out = null;
        out.forEachUnacknowledged(step -> lines.send(pair.server, step, 0));
    }

    private void giveUp(Pair pair, OutboundStream out, long now) {
        end(pair, out);
        board.fallbacks.incrementAndGet();
        pair.restNanos =
                now - out.offeredAt < PROVEN_NANOS ? Math.min(2 * pair.restNanos, MOST_REST_NANOS) : LEAST_REST_NANOS;
        pair.offerAt = now + pair.restNanos;
    }

    void receive(String from, RelayFrame frame) {
        switch (frame) {
            case RelayFrame.Offer offer -> offered(pair(from), offer);
            case RelayFrame.Accept(long stream) -> accepted(pair(from), stream);
            case RelayFrame.Probe _ -> lines.send(from, new RelayFrame.Echo(!board.leadsDepot(env.nanos())), 0);
            case RelayFrame.Echo(boolean willing) -> health.answered(from, willing, env.nanos());
            case Sealed sealed -> arrived(from, sealed);
            case RelayFrame.Onward onward -> pass(from, onward);
            case RelayFrame.Passed(String origin, Sealed sealed) -> {
                health.heard(from, env.nanos());
                arrived(origin, sealed);
            }
        }
    }

    private void offered(Pair pair, RelayFrame.Offer offer) {
        pair.in = null;
        if (offer.key().length != Seal.KEY_BYTES
                || offer.relay().equals(self)
                || !board.plan().addresses().containsKey(offer.relay())) {
            return;
        }
        if (lines.open(offer.relay()) == null) {
            lines.dial(offer.relay());
            return;
        }
        Seal seal = new Seal(offer.stream(), offer.key(), false);
        pair.in = new InboundStream(offer.relay(), seal, frame -> lines.hand(pair.server, frame));
        lines.send(pair.server, new RelayFrame.Accept(offer.stream()), 0);
    }

    private void accepted(Pair pair, long stream) {
        OutboundStream out = pair.out;
        if (out != null && out.seal.stream == stream && out.phase == Phase.OFFERED) {
            out.phase = Phase.ACCEPTED;
            pair.roundTripNanos = Math.min(pair.roundTripNanos, env.nanos() - out.offeredAt);
        }
    }

    /** What is dropped here, its sender repeats directly. */
    private void pass(String from, RelayFrame.Onward onward) {
        if (hasRoom(onward.to()) && onward.sealed().bytes().length() < 3 * MOST_FRAME_BYTES / 2) {
            long gapNanos = Math.clamp(onward.gapMicros() * 1_000L, 0, MOST_GAP_NANOS);
            lines.send(onward.to(), new RelayFrame.Passed(from, onward.sealed()), gapNanos);
            board.passed.incrementAndGet();
        } else {
            board.dropped.incrementAndGet();
        }
    }

    private void arrived(String origin, Sealed sealed) {
        Pair pair = pairs.get(origin);
        if (pair == null) {
            return;
        }
        InboundStream in = pair.in;
        OutboundStream out = pair.out;
        Contents step = in == null ? null : in.seal.open(sealed);
        Contents contents = step != null || out == null ? step : out.seal.open(sealed);
        if (contents != null && out != null && contents.takenOf() == out.seal.stream) {
            out.acknowledged(contents.taken());
        }
        if (in != null && step != null) {
            in.arrived(step);
        }
    }

    /** A trunk to that server has ended, or could not be made, and so have its circuits. */
    void lost(String server) {
        pairs.remove(server);
        if (board.plan().gapNanos() > 0) {
            shun(server, env.nanos());
        }
    }

    private void shun(String relay, long now) {
        boolean wasFit = health.shun(relay, now);
        boolean used = false;
        for (Pair pair : pairs.values()) {
            if (pair.out != null && pair.out.relay.equals(relay)) {
                used = true;
                end(pair, pair.out);
            }
        }
        if (wasFit && used) {
            board.shunned.incrementAndGet();
        }
    }

    void tick() {
        long now = env.nanos();
        // After a pause of its own, the acknowledgments may lie unread.
        boolean punctual = now - tickedAt < Trunks.TICK_NANOS + LATE_NANOS;
        boolean reviews = now - reviewAt >= 0;
        tickedAt = now;
        if (reviews) {
            reviewAt = now + REVIEW_NANOS;
            probe(now);
        }
        for (Pair pair : pairs.values()) {
            acknowledge(pair);
            if (pair.out != null && punctual) {
                judge(pair, pair.out, now);
            }
            if (pair.out != null && reviews) {
                review(pair, pair.out, now);
            }
        }
    }

    private void probe(long now) {
        boolean wanted = now - wantedAt < UNWANTED_NANOS;
        List<String> candidates = wanted ? board.plan().candidates() : List.of();
        health.compare(candidates);
        for (String relay : candidates) {
            if (lines.open(relay) == null) {
                lines.dial(relay);
            } else if (health.probe(relay, now)) {
                lines.send(relay, new RelayFrame.Probe(), 0);
            }
        }
    }

    private void acknowledge(Pair pair) {
        InboundStream in = pair.in;
        if (in != null && in.owesAcknowledgment() && hasRoom(in.relay)) {
            Sealed sealed = in.seal.close(new Contents(0, null, in.seal.stream, in.acknowledge()), scratch);
            sendBy(in.relay, pair.server, sealed, board.plan().gapNanos());
        }
    }

    /** A relay that still passes on others' frames is not to blame. */
    private void judge(Pair pair, OutboundStream out, long now) {
        long patienceNanos = 2 * pair.roundTripNanos + 4 * board.plan().gapNanos() + Trunks.TICK_NANOS + LATE_NANOS;
        if (out.waitNanos(now) > patienceNanos) {
            giveUp(pair, out, now);
            if (health.fellSilent(out.relay, patienceNanos / 2, now)) {
                shun(out.relay, now);
            }
        }
    }

    private void review(Pair pair, OutboundStream out, long now) {
        boolean unanswered = out.phase == Phase.OFFERED && now - out.offeredAt > OFFER_NANOS;
        if (unanswered || now - out.wantedAt > UNWANTED_NANOS || !out.relay.equals(relayFor(pair.server, now))) {
            end(pair, out);
        }
    }
}
