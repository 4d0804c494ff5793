package dev.hopmail.core.depot.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Payload;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.group.Chunks;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.parcel.Cargo;
import dev.hopmail.core.parcel.Newborn;
import dev.hopmail.core.parcel.Parcel;
import dev.hopmail.core.store.Name;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.Input;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class DepotStateTest {
    private static final Codec<Cargo> CARGO = Codec.of(Cargo.class);

    private final DepotState state = new DepotState();

    private Resident add(String name) {
        return state.add(AgentImage.of(new Newborn(name, "Type", "host", "@admin", null, List.of()), 1));
    }

    private static Entry.Letter letter(int agent, int seq) {
        byte[] bytes = new byte[900];
        Arrays.fill(bytes, (byte) (agent + seq));
        return new Entry.Letter("sender", seq, agent, new Payload("Kind", bytes), null);
    }

    @Test
    void aDrainedBacklogGivesItsMemoryBackWhileAgentsComeAndGo() {
        List<Resident> agents = new ArrayList<>();
        for (int number = 0; number < 1_000; number++) {
            Resident agent = add("agent-" + number);
            agents.add(agent);
            for (int seq = 1; seq <= 20; seq++) {
                agent.mailbox().add(letter(number, seq));
            }
        }
        for (Resident agent : agents) {
            while (agent.mailbox().size() > 1) {
                agent.consume(new Input(Input.Kind.ENTRY, "sender", 0));
            }
        }
        long estimate = agents.stream().mapToLong(Resident::footprint).sum();
        assertThat(state.footprint()).isGreaterThan(estimate + (10 << 20));

        for (int step = 0; step < 10; step++) {
            state.tidy(false);
            state.remove(agents.removeLast());
            add("newcomer-" + step).mailbox().add(letter(0, 1));
            state.checkTotals();
        }
        assertThat(state.footprint())
                .isEqualTo(
                        state.agents().stream().mapToLong(Resident::footprint).sum());
        for (int number = 0; number < agents.size(); number++) {
            assertThat(agents.get(number).mailbox().image(true).entries()).containsExactly(letter(number, 20));
        }
    }

    /** Either member may send the next piece, and 0.2.0 put an outbox's queues and some names in another order. */
    @Test
    void aParcelFromASnapshotHasTheBytesThatItsDepartureGives() {
        Resident agent = add("agent");
        for (String name : List.of("b", "c", "a")) {
            agent.lanes().advance(Name.of(name), 1);
            agent.memory().apply(new Action.Put(name, new byte[] {1}));
        }
        Out chunk = new Out(0);
        chunk.writeByte(Codec.FORMAT);
        Codec.of(DepotItem.class).write(chunk, new DepotItem.Shipping(new Parcel(new Parcel.Id(2, 1), agent.view())));
        assertThat(CARGO.encode(agent.view())).isNotEqualTo(CARGO.encode(agent.frozenImage()));

        DepotState restored = new DepotState();
        byte[] bytes = chunk.toBytes();
        Chunks.unpack(DepotItem.class, bytes, restored::restore);
        Arrays.fill(bytes, (byte) 0);
        assertThat(CARGO.encode(restored.outbound.parcels().iterator().next().cargo()))
                .isEqualTo(CARGO.encode(agent.frozenImage()));
        restored.checkTotals();
    }
}
