package dev.hopmail.core.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Payload;
import dev.hopmail.core.call.AgentRequest;
import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

class WindowTest {
    private static final long NANOS_PER_POST = 100_000;

    private final Window window = new Window(1, 0);
    private long ids;
    private final ArrayDeque<Attempt> atDepot = new ArrayDeque<>();
    private long now;

    private Attempt post(String sender) {
        AgentRequest.Post post = new AgentRequest.Post(sender, 1, 1, new Payload("", new byte[0]), null);
        Attempt call = new Attempt(new Attempt.Near("a"), new AgentRequest.ToAgent("a", 0, post), Long.MAX_VALUE);
        call.startedAt = now;
        send(call, false);
        return call;
    }

    private void send(Attempt call, boolean itsTurn) {
        call.id = ++ids;
        if (window.admit(call, itsTurn, true)) {
            call.sentAt = now;
            atDepot.add(call);
        }
    }

    /** The depot saves 10,000 posts a second, in their order. */
    private void saveOne() {
        now += NANOS_PER_POST;
        Attempt saved = atDepot.remove();
        window.saved(saved, now);
        window.release(saved.weight());
        for (Attempt next = window.next(_ -> true); next != null; next = window.next(_ -> true)) {
            send(next, true);
        }
    }

    @Test
    void aFloodWaitsInTheClientAndNotAtTheDepot() {
        for (int i = 0; i < 100_000; i++) {
            post("flood");
        }
        for (int i = 0; i < 80_000; i++) {
            saveOne();
        }
        // The least window is 51 ms of work, and the target after 8 s is 28 ms more. The largest would be 410 ms.
        assertThat(atDepot.size() * NANOS_PER_POST / 1_000_000)
                .as("ms of work at the depot")
                .isBetween(50L, 90L);
    }

    @Test
    void oneSendersFloodHoldsUpNoOther() {
        for (int i = 0; i < 10_000; i++) {
            post("flood");
        }
        Attempt command = post("operator");
        saveOne();
        saveOne();
        assertThat(atDepot).contains(command);
    }
}
