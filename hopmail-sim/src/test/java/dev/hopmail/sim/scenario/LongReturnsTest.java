package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.depot.state.Resident;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A long queue comes back whole and in order, but in several records, since one would stall every member for seconds. */
class LongReturnsTest {
    private static final int LETTERS = 10_000;

    private final Rig rig = new Rig();
    private final TreeSet<Integer> outboxSizes = new TreeSet<>();

    private void sendAll() {
        rig.create("s", "host-1");
        rig.on("send", (turn, _) -> Rig.numbered("m", LETTERS).forEach(text -> turn.send("r", text)));
        int depot = rig.depotOf("host-1");
        Resident sender =
                rig.leaderOf(depot).members().get(depot).agents().findAny().orElseThrow();
        rig.network.tap((_, _, _, _) -> {
            outboxSizes.add(sender.outbox().messages());
            return true;
        });
        rig.await(rig.sender.ask("s", "send"));
    }

    @AfterEach
    void allHasComeBackInParts() {
        rig.until(() -> outboxSizes.size() > 1
                && rig.inspect("s").outbox() + rig.inspect("s").mailbox() == 0);
        List<String> returned = rig.diary("s").stream()
                .filter(line -> line.startsWith("returned"))
                .toList();
        assertThat(returned).isEqualTo(Rig.numbered("returned m", LETTERS));
        assertThat(outboxSizes).contains(LETTERS - 4_096, LETTERS - 8_192);
    }

    @Test
    void whenItIsRecalled() {
        sendAll();
        rig.await(rig.client.recall("s", null, false));
    }

    @Test
    void whenItsReceiverHasRetired() {
        rig.create("r", "host-3");
        rig.on("retire", (turn, _) -> turn.retire());
        rig.await(rig.sender.ask("r", "retire"));
        sendAll();
    }
}
