package dev.hopmail.runtime.net;

import dev.hopmail.core.node.Carriage;
import dev.hopmail.core.node.Link;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;

/** One member's {@link Circuit}s. Each end makes its half at the first frame, so they need no greeting. */
final class Circuits {
    private static final long REVIEW_NANOS = 10_000_000;

    private final NodeLoop loop;
    private final Map<Circuit.Key, Circuit> open = new HashMap<>();
    private final List<Circuit> urgent = new ArrayList<>();
    private final AtomicLong postedBytes = new AtomicLong();
    private final List<Trunks> toDispatch = new ArrayList<>(2);
    private boolean reviewDue;

    Circuits(NodeLoop loop) {
        this.loop = loop;
    }

    Circuit to(String server, int group) {
        return open.computeIfAbsent(
                new Circuit.Key(server, group),
                key -> new Circuit(loop, Objects.requireNonNull(loop.network().exchange()), key));
    }

    /** From any thread. A trunk cannot wait for one slow member, so what that has no room for is dropped. */
    void post(String from, Carriage carriage) {
        if (postedBytes.get() < Link.MOST_BACKLOG_BYTES) {
            postedBytes.addAndGet(carriage.frames().length);
            loop.execute(() -> take(from, carriage));
        }
    }

    private void take(String from, Carriage carriage) {
        postedBytes.addAndGet(-carriage.frames().length);
        if (carriage.frames().length > 0) {
            to(from, carriage.from()).received(carriage.frames());
            return;
        }
        Circuit toNobody = open.get(new Circuit.Key(from, carriage.from()));
        if (toNobody != null) {
            toNobody.fail();
        }
    }

    void lost(String server) {
        for (Circuit circuit : List.copyOf(open.values())) {
            if (circuit.key.server().equals(server)) {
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

    void dispatchSoon(Trunks trunks) {
        if (!toDispatch.contains(trunks)) {
            toDispatch.add(trunks);
        }
    }

    /** Ends a burst. */
    void flush() {
        urgent.forEach(Circuit::cut);
        urgent.clear();
        toDispatch.forEach(Trunks::dispatch);
        toDispatch.clear();
    }
}
