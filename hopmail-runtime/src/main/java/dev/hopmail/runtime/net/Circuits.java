package dev.hopmail.runtime.net;

import dev.hopmail.core.node.Carriage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;

/** One member's {@link Circuit}s. Each end makes its half at the first frame, so they need no greeting. */
final class Circuits {
    private static final long REVIEW_NANOS = 10_000_000;

    // A trunk cannot wait for one slow member, so past this its frames are dropped. Their senders repeat them.
    private static final long MOST_POSTED_BYTES = 96 << 20;

    private final NodeLoop loop;
    private final Map<Circuit.Key, Circuit> open = new HashMap<>();
    private final List<Circuit> urgent = new ArrayList<>();
    private final AtomicLong postedBytes = new AtomicLong();
    private List<Exchange.Consignment> outgoing = new ArrayList<>();
    private boolean reviewDue;

    Circuits(NodeLoop loop) {
        this.loop = loop;
    }

    Circuit to(Exchange.Trunk trunk, int group) {
        return open.computeIfAbsent(new Circuit.Key(trunk, group), key -> new Circuit(loop, this, key));
    }

    /** From any thread. */
    void post(Exchange.Trunk from, Carriage carriage) {
        if (postedBytes.get() < MOST_POSTED_BYTES) {
            postedBytes.addAndGet(carriage.frames().length);
            loop.execute(() -> {
                postedBytes.addAndGet(-carriage.frames().length);
                to(from, carriage.from()).received(carriage.frames());
            });
        }
    }

    void lost(Exchange.Trunk trunk) {
        for (Circuit circuit : List.copyOf(open.values())) {
            if (circuit.key.trunk().equals(trunk)) {
                circuit.fail();
            }
        }
    }

    void forget(Circuit circuit) {
        open.remove(circuit.key);
    }

    void cutSoon(Circuit circuit) {
        urgent.add(circuit);
    }

    void reviewLater() {
        if (!reviewDue) {
            reviewDue = true;
            loop.schedule(REVIEW_NANOS, this::review);
        }
    }

    private void review() {
        reviewDue = false;
        long now = loop.nanos();
        for (Circuit circuit : open.values()) {
            if (circuit.review(now)) {
                reviewLater();
            }
        }
    }

    void consign(Circuit.Key key, byte[] frames) {
        outgoing.add(new Exchange.Consignment(key.trunk(), new Carriage(loop.group(), key.group(), frames)));
    }

    /** Ends a burst. */
    void flush() {
        urgent.forEach(Circuit::cut);
        urgent.clear();
        if (!outgoing.isEmpty()) {
            Objects.requireNonNull(loop.network().exchange()).dispatch(outgoing);
            outgoing = new ArrayList<>();
        }
    }
}
