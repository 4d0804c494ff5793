package dev.hopmail.core.depot.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.HopFailure;
import dev.hopmail.api.Payload;
import dev.hopmail.core.backup.Offline;
import dev.hopmail.core.group.Chunks;
import dev.hopmail.core.mail.Backlog;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.OutsideLane;
import dev.hopmail.core.mail.Segment;
import dev.hopmail.core.mail.StoredEntry;
import dev.hopmail.core.node.SpillDisk;
import dev.hopmail.core.parcel.Newborn;
import dev.hopmail.core.parcel.SegmentFrame;
import dev.hopmail.core.store.MemorySpill;
import dev.hopmail.core.uplink.Input;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** One agent leaves its tail again and again in one depot that spills, and is compared with plain queues. */
class TailRulesTest {
    private static final int HEAD_BYTES = 1_000;
    private static final List<String> LANES = List.of("one", "two");

    private final MemorySpill disk = new MemorySpill();
    private Rules rules = newRules();

    private final ArrayDeque<Entry> letters = new ArrayDeque<>();
    private final ArrayDeque<Entry> notices = new ArrayDeque<>();

    /** By entry, a client's letter's number in its lane. */
    private final Map<Long, Long> numbers = new HashMap<>();

    private final List<SegmentFrame.Piece> oldPieces = new ArrayList<>();

    TailRulesTest() {
        Resident agent =
                rules.state.add(AgentImage.of(new Newborn("agent", "Type", "host", "@admin", null, List.of()), 1));
        LANES.forEach(agent::addLane);
    }

    private Rules newRules() {
        return new Rules(Offline.context(1, disk.disk(new SpillDisk.Sizes(4 << 10, 1 << 10, 2 << 10, 64 << 10))));
    }

    private Resident agent() {
        return rules.state.agent("agent");
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, 30);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void mailKeepsItsOrderAndEachLettersSlotThroughAnyMixOfSteps(long seed) {
        Random random = new Random(seed);
        for (int step = 0; step < 150; step++) {
            switch (random.nextInt(9)) {
                case 0, 1 -> repeat(random.nextInt(random.nextBoolean() ? 10 : 900), () -> save(random));
                case 2, 3 -> hop();
                case 4 -> repeat(random.nextInt(4), () -> fetch(1 + random.nextInt(60_000)));
                case 5 -> repeat(random.nextInt(400), this::handle);
                case 6 -> restart();
                case 7 -> skipAndResend();
                default -> oldPieces.forEach(piece -> TailRules.fetched(rules, piece));
            }
            assertThat(agent().mailbox().waiting()).isEqualTo(letters.size() + notices.size());
            rules.state.recount(agent());
            rules.state.checkTotals();
            letters.stream().filter(_ -> random.nextInt(50) == 0).forEach(this::assertWaits);
        }
        while (agent().mailbox().waiting() > 0) {
            fetch(20_000);
            repeat(200, this::handle);
        }

        assertThat(letters).isEmpty();
        assertThat(rules.state.segments.held()).isEmpty();
        rules.state.dropAgents();
        assertThat(List.of(disk.usedBytes(), rules.state.totals.mail.footprintBeyondArena()))
                .containsOnly(0L);
    }

    @Test
    void whatTravelsIsSmallHoweverMuchWaitsOrHasBeenHandled() {
        Random random = new Random(1);
        repeat(20_000, () -> post(random));
        for (int round = 0; round < 30; round++) {
            hop();
            Backlog travelling = Backlog.of(agent());
            assertThat(travelling.size()).isLessThan(1_200);
            travelling.release();
            fetch(100_000);
            repeat(300, this::handle);
        }
    }

    @Test
    void theMessageThatItFailedOnTravelsWhereverItStands() {
        Random random = new Random(1);
        repeat(100, () -> post(random));
        Entry failed = new Entry.Letter("another", 1, 0, Payload.EMPTY, null);
        rules.save(agent(), failed);
        repeat(100, () -> post(random));
        agent().health = agent().health.afterFailure(Input.of(failed), "it threw");

        hop();

        assertThat(agent().has(Input.of(failed))).isTrue();
        assertThat(agent().mailbox().size()).isEqualTo(101);
    }

    private void repeat(int times, Runnable step) {
        for (int i = 0; i < times; i++) {
            step.run();
            rules.state.relieve();
        }
    }

    private void save(Random random) {
        if (random.nextInt(50) == 0) {
            notices.add(new Entry.HopFailed(agent().mailbox().nextNumber(), new HopFailure("host", "down"), null));
            rules.save(agent(), notices.getLast());
        } else if (random.nextInt(4) == 0) {
            addLetter("writer", agent().mailbox().nextNumber(), random);
        } else {
            post(random);
        }
    }

    private void post(Random random) {
        String sender = LANES.get(random.nextInt(5) / 4);
        long entry = agent().mailbox().nextNumber();
        agent().changeLane(sender, lane -> lane.ownsFrom(entry));
        agent().changeLane(sender, lane -> lane.append(entry, entry, true));
        numbers.put(entry, agent().outside.get(sender).last());
        addLetter("@" + sender, entry, random);
    }

    private void addLetter(String sender, long seq, Random random) {
        letters.add(new Entry.Letter(sender, seq, 0, new Payload("", new byte[random.nextInt(30)]), null));
        rules.save(agent(), letters.getLast());
    }

    /** It lands where it left, from pieces as a parcel's are. */
    private void hop() {
        Resident leaving = agent();
        leaving.incarnation++;
        TailRules.leave(rules, leaving, HEAD_BYTES);
        AgentImage image = leaving.frozenWithoutBacklog();
        Backlog backlog = Backlog.of(leaving);
        rules.state.remove(leaving);
        backlog.moveTo(rules.state.add(image));
    }

    private void fetch(int footprint) {
        if (agent().mailbox().hasTail()) {
            Segment first = agent().mailbox().tail().first();
            Segment.Id id = first.idFor("agent");
            List<Entry> next = rules.state.segments.letters(id).entries(first.next(), footprint);
            oldPieces.add(new SegmentFrame.Piece(id, first.next(), next));
            TailRules.fetched(rules, oldPieces.getLast());
        }
    }

    private Entry takeOldest() {
        Entry oldest = agent().mailbox()
                .entries()
                .findFirst()
                .map(StoredEntry::toEntry)
                .orElseThrow();
        assertThat(agent().consume(Input.of(oldest)))
                .isEqualTo(oldest instanceof Entry.Letter ? letters.remove() : notices.remove());
        return oldest;
    }

    private void handle() {
        if (agent().mailbox().size() > 0) {
            Entry entry = takeOldest();
            agent().reached(entry.sender(), entry.seq(), OutsideLane.Stage.HANDLED, null);
            if (entry.sender().startsWith("@")) {
                assertThat(slotOf(entry))
                        .extracting(OutsideLane.Slot::entry, OutsideLane.Slot::stage)
                        .containsExactly(entry.seq(), OutsideLane.Stage.HANDLED);
            }
        }
    }

    private void skipAndResend() {
        if (agent().mailbox().size() > 0) {
            Entry entry = takeOldest();
            agent().ordersJudged += 2;
            (entry instanceof Entry.Letter ? letters : notices).add(entry);
            rules.save(agent(), entry);
        }
    }

    private OutsideLane.Slot slotOf(Entry letter) {
        return agent().outside.get(letter.sender().substring(1)).slot(numbers.get(letter.seq()));
    }

    private void assertWaits(Entry letter) {
        if (letter.sender().startsWith("@")) {
            OutsideLane.Slot slot = slotOf(letter);
            assertThat(slot.stage()).isEqualTo(OutsideLane.Stage.WAITING);
            assertThat(slot.digest()).isEqualTo(slot.hasDigest() ? letter.seq() : 0);
        }
    }

    private void restart() {
        Rules next = newRules();
        rules.state
                .snapshot(4 << 10)
                .forEachRemaining(chunk -> Chunks.unpack(DepotItem.class, chunk, next.state::restore));
        rules.state.close();
        rules = next;
    }
}
