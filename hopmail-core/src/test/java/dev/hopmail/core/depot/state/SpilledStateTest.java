package dev.hopmail.core.depot.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.api.Undeliverable;
import dev.hopmail.core.group.Chunks;
import dev.hopmail.core.mail.Content;
import dev.hopmail.core.mail.EncodedContent;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.OutsideLane;
import dev.hopmail.core.mail.OutsideLane.Stage;
import dev.hopmail.core.mail.ReceiverQueue;
import dev.hopmail.core.mail.StoredEntry;
import dev.hopmail.core.node.SpillDisk;
import dev.hopmail.core.parcel.Newborn;
import dev.hopmail.core.store.Footprint;
import dev.hopmail.core.store.MemorySpill;
import dev.hopmail.core.store.Name;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A depot with a real server's sizes and a cache of 1 MiB. Whatever the shape of its backlog, its heap stays small. */
class SpilledStateTest {
    private static final int MIB = 1 << 20;
    private static final Name SENDER = Name.of("sender");

    private final MemorySpill disk = new MemorySpill();
    private final DepotState state = new DepotState(disk.disk(SpillDisk.Sizes.withCache(MIB)), 0);
    private long mostHeap;

    @AfterEach
    void nothingOutlivesItsAgents() {
        state.agents().forEach(state::recount);
        state.checkTotals();
        state.dropAgents();
        assertThat(List.of(disk.usedBytes(), state.totals.mail.footprintBeyondArena()))
                .containsOnly(0L);
    }

    private Resident add(String name) {
        return state.add(AgentImage.of(new Newborn(name, "Type", "host", "@admin", null, List.of()), 1));
    }

    private List<Resident> addAgents(int count) {
        return IntStream.range(0, count).mapToObj(i -> add("agent-" + i)).toList();
    }

    private void endEntry() {
        state.relieve();
        mostHeap = Math.max(mostHeap, state.footprint());
    }

    private static Payload payload(int bytes) {
        return new Payload("", new byte[bytes]);
    }

    private void save(Resident agent, long seq, int bytes) {
        state.edit(agent);
        agent.mailbox().add(new Entry.Letter("sender", seq, seq, payload(bytes), null));
        endEntry();
    }

    private void take(Resident agent, long seq) {
        state.edit(agent);
        StoredEntry taken = agent.mailbox().takeOldestFrom(SENDER);
        assertThat(taken.seq()).isEqualTo(seq);
        agent.mailbox().release(taken);
        endEntry();
    }

    private void send(Resident agent, String receiver, int bytes) {
        long seq = agent.outbox().issue(0);
        agent.outbox().add(Name.of(receiver), seq, seq, EncodedContent.of(new Content(payload(bytes), null)), null);
        endEntry();
    }

    private static long digest(Resident agent) {
        CRC32C crc = new CRC32C();
        AgentImages.encode(agent, crc::update);
        return crc.getValue();
    }

    @Test
    void shortQueuesNeverTouchTheFileHoweverManyThereAre() {
        for (Resident agent : addAgents(3_000)) {
            save(agent, 1, 1_000);
            save(agent, 2, 1_000);
            send(agent, "other", 1_000);
            state.tidy(true);
        }
        assertThat(disk.usedBytes()).isZero();
    }

    @Test
    void manyMailboxesFillAndDrainSideBySide() {
        List<Resident> agents = addAgents(500);
        for (long seq = 1; seq <= 200; seq++) {
            for (Resident agent : agents) {
                save(agent, seq, 1_000);
            }
        }
        // As a leader whose hosts take all that it gives them.
        for (Resident agent : agents) {
            assertThat(agent.mailbox().nextUnsent()).isNotNull();
            while (agent.mailbox().nextUnsent() != null) {
                agent.mailbox().markSent(agent.mailbox().nextUnsent());
            }
        }
        for (long seq = 1; seq <= 200; seq++) {
            for (Resident agent : agents) {
                take(agent, seq);
            }
        }
        assertThat(mostHeap).isLessThan(6 * MIB);
        assertThat(disk.usedBytes()).isZero();
    }

    @Test
    void aQueueForEachSenderAndReceiverKeepsNoLetterInTheHeap() {
        List<Resident> agents = addAgents(10);
        for (int letter = 0; letter < 100_000; letter++) {
            send(agents.get(letter % 10), "receiver-" + letter / 10 % 200, 1_000);
        }
        assertThat(mostHeap).isLessThan(2_000L * Footprint.QUEUE + 4 * MIB);
        long reads = disk.reads();
        for (ReceiverQueue queue : agents.getFirst().outbox().queues()) {
            assertThat(queue.oldestMicros()).isEqualTo(queue.seq(0));
            assertThat(agents.getFirst().outbox().queueWith(queue.seq(0))).isSameAs(queue);
        }
        assertThat(disk.reads()).isEqualTo(reads);
    }

    @Test
    void aMillionLettersWaitInOneQueueAndComeBackInOneRecord() {
        Resident agent = add("agent");
        for (int i = 0; i < 1_000_000; i++) {
            send(agent, "receiver", 10);
        }
        ReceiverQueue queue = agent.outbox().queueFor("receiver");
        assertThat(queue.indexOf(654_321)).isEqualTo(654_320);
        agent.outbox().recall(queue, 2, Long.MAX_VALUE, letter -> {
            agent.mailbox()
                    .add(new Entry.Returned(letter.seq(), new Undeliverable("receiver", letter.payload(), ""), null));
            mostHeap = Math.max(mostHeap, state.footprint());
        });
        assertThat(List.of(agent.outbox().size(), agent.mailbox().size())).containsExactly(1, 999_999);
        assertThat(mostHeap).isLessThan(4 * MIB);
    }

    @Test
    void aFewLargeLettersSpillToo() {
        for (Resident agent : addAgents(100)) {
            send(agent, "receiver", 200_000);
            save(agent, 1, 200_000);
        }
        assertThat(mostHeap).isLessThan(4 * MIB);
    }

    @Test
    void whatAFullDiskRefusedSpillsOnceThereIsRoom() {
        Resident agent = add("agent");
        disk.full(true);
        for (long seq = 1; seq <= 20_000; seq++) {
            save(agent, seq, 1_000);
        }
        long before = digest(agent);
        assertThat(state.footprint()).isGreaterThan(20 * MIB);
        disk.full(false);
        for (int tick = 0; tick < 300; tick++) {
            state.tidy(false);
        }
        assertThat(state.footprint()).isLessThan(2 * MIB);
        assertThat(digest(agent)).isEqualTo(before);
    }

    @Test
    void aSnapshotHasTheBacklogThatDrainsWhileItIsWritten() {
        Resident agent = add("agent");
        for (long seq = 1; seq <= 20_000; seq++) {
            save(agent, seq, 1_000);
            send(agent, "receiver-" + seq % 3, 1_000);
        }
        long before = digest(agent);
        var _ = state.snapshot(MIB).next();
        Iterator<byte[]> chunks = state.snapshot(MIB / 16);
        for (long seq = 1; seq <= 20_000; seq++) {
            take(agent, seq);
        }
        state.remove(agent);

        DepotState restored = new DepotState(new MemorySpill().disk(SpillDisk.Sizes.withCache(MIB)), 0);
        chunks.forEachRemaining(chunk -> {
            assertThat(chunk.length).isLessThan(MIB / 4);
            Chunks.unpack(DepotItem.class, chunk, restored::restore);
            mostHeap = Math.max(mostHeap, restored.footprint());
        });
        assertThat(digest(restored.agent("agent"))).isEqualTo(before);
        assertThat(mostHeap).isLessThan(4 * MIB);
    }

    @Test
    void aLanesSlotsAndRepliesSpill() {
        Resident agent = add("agent");
        OutsideLane lane = agent.addLane("client");
        for (long number = 1; number <= 300_000; number++) {
            lane.append(2 * number, -number, true);
            agent.keptBytes += lane.recount();
            state.recount(agent);
            endEntry();
        }
        for (int number = 1; number <= 1_000; number++) {
            agent.reached("@client", 2L * number, Stage.HANDLED, new Payload("Reply" + number, new byte[16 << 10]));
            state.recount(agent);
            endEntry();
        }
        assertThat(mostHeap).isLessThan(3 * MIB);
        // Its last 8 MiB.
        assertThat(lane.slot(488)).isEqualTo(new OutsideLane.Slot(976, -488, Stage.FORGOTTEN, null, true));
        assertThat(lane.slot(489).reply()).isEqualTo(new Payload("Reply489", new byte[16 << 10]));
        lane.skipAllWaiting();
        assertThat(lane.slot(200_000)).isEqualTo(new OutsideLane.Slot(400_000, -200_000, Stage.SKIPPED, null, true));
        lane.append(700_000, 0, true);
        agent.keptBytes += lane.recount();
        assertThat(lane.slot(300_001 - Limits.LANE_WINDOW)).isNull();
        assertThat(lane.replyFootprint()).isZero();
    }
}
