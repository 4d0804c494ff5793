package dev.hopmail.core.depot.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Payload;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.group.Chunks;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.Outbox;
import dev.hopmail.core.parcel.Cargo;
import dev.hopmail.core.parcel.Newborn;
import dev.hopmail.core.uplink.Action;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A snapshot never holds a copy of a whole agent or a whole depot. */
class LargeSnapshotTest {
    private static final int MIB = 1 << 20;

    private final DepotState state = new DepotState();
    private final Random random = new Random(1);

    private Payload payload() {
        byte[] bytes = new byte[random.nextInt(200_000)];
        random.nextBytes(bytes);
        return new Payload("Kind", bytes);
    }

    private Resident add(String name, int items) {
        Resident agent = state.add(AgentImage.of(new Newborn(name, "Type", "host", "@admin", null, List.of()), 1));
        for (int i = 1; i <= items; i++) {
            agent.memory().apply(new Action.Put("value " + i, payload().bytes()));
            agent.memory().apply(new Action.SetTimer("timer " + i, i, payload()));
            agent.mailbox().add(new Entry.Letter("sender " + i % 3, i, 1, payload(), null));
            var letter = new Outbox.Outgoing(new Entry.Letter(name, i, 1, payload(), null), null);
            agent.outbox().restore(new Outbox.Image(Map.of("receiver " + i % 7, List.of(letter)), i, List.of()));
        }
        state.recount(agent);
        return agent;
    }

    private static byte[] asParcel(Resident agent) {
        return Codec.of(Cargo.class).encode(agent.frozenImage());
    }

    private static DepotState restore(List<byte[]> chunks) {
        DepotState restored = new DepotState();
        chunks.forEach(chunk -> Chunks.unpack(DepotItem.class, chunk, restored::restore));
        restored.checkTotals();
        return restored;
    }

    @Test
    void aLargeAgentIsWrittenInPartsAndComesBackTheSame() {
        Resident agent = add("large", 60);
        List<byte[]> chunks = new ArrayList<>();

        state.snapshot(MIB).forEachRemaining(chunks::add);

        assertThat(chunks).allSatisfy(chunk -> assertThat(chunk.length).isLessThan(4 * MIB));
        assertThat(asParcel(restore(chunks).agent("large"))).isEqualTo(asParcel(agent));
    }

    @Test
    void whatChangesDuringASnapshotGoesToTheDiskOnceThereIsNoRoom() {
        List<Resident> agents = new ArrayList<>();
        for (int i = 0; i < 20; i++) {
            agents.add(add("agent " + i, 5));
        }
        byte[] before = asParcel(agents.getLast());
        Iterator<byte[]> source = state.snapshot(MIB);
        List<byte[]> chunks = new ArrayList<>();
        ((Chunks<?>) source).keepingAtMost(() -> 8 * MIB).overflowTo(chunks::add);

        for (Resident agent : agents) {
            state.edit(agent);
            agent.memory().apply(new Action.Remove("value 1"));
        }

        int overflowed = chunks.size();
        source.forEachRemaining(chunks::add);
        assertThat(chunks.stream()
                        .skip(overflowed)
                        .mapToInt(chunk -> chunk.length)
                        .sum())
                .isLessThan(10 * MIB);
        assertThat(asParcel(restore(chunks).agent("agent 19"))).isEqualTo(before);
    }
}
