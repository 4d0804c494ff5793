package dev.hopmail.core.mail;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Payload;
import dev.hopmail.api.Undeliverable;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.Out;
import dev.hopmail.core.node.SpillDisk;
import dev.hopmail.core.store.Footprint;
import dev.hopmail.core.store.MemorySpill;
import dev.hopmail.core.store.Name;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** Mailboxes, outboxes and lanes in an arena, against lists and maps of objects, while their blocks are moved about and spilled. */
@ParameterizedClass
@CsvSource({"1000000000, 4096, 32768", "0, 1, 64", "0, 1, 4000", "3000, 1000, 1500"})
class QueuesTest {
    private static final int STEPS = 12_000;

    private final Random random = new Random(1);
    private final MemorySpill disk = new MemorySpill();
    private final MailStore store;
    private final MailHeader agent;

    QueuesTest(long cacheBytes, int longBytes, int runBytes) {
        store = new MailStore(disk.disk(new SpillDisk.Sizes(cacheBytes, longBytes, runBytes, 4_096)), 0);
        agent = new MailHeader("agent", store) {};
    }

    /** "Aa" and "BB" have one hash. */
    private String peer(int kinds) {
        return List.of("Aa", "BB", "é").get(random.nextInt(3)) + random.nextInt(kinds);
    }

    private boolean adds(int step) {
        return random.nextInt(100) < (step / 100 % 2 == 0 ? 65 : 25);
    }

    private Content content() {
        byte[] bytes = new byte[random.nextInt(50) == 0 ? 9_000 : random.nextInt(300)];
        random.nextBytes(bytes);
        return new Content(new Payload("Kind", bytes), random.nextBoolean() ? "trace" : null);
    }

    private void compactAndCount(int step) {
        disk.full(step / 150 % 5 == 4);
        if (random.nextInt(4) == 0) {
            store.spiller.relieve();
        }
        if (random.nextInt(20) == 0) {
            store.spiller.tick(false);
        }
        store.checkRuns(agent.runs());
        if (step % 10 == 0) {
            store.arena.beginCompacting();
            agent.mailbox().move();
            agent.outbox().move();
            agent.lanes().move();
            assertThat(store.arena.compacting()).isFalse();
        }
        assertThat(store.arena.usedBytes())
                .isEqualTo(agent.mailbox().usedBytes()
                        + agent.outbox().usedBytes()
                        + agent.lanes().usedBytes());
    }

    /** As in a hop, by way of its pieces or not. */
    private void leaveAndComeBack() {
        Backlog backlog = Backlog.of(agent);
        agent.mailbox().discard();
        agent.outbox().discard();
        assertThat(List.of(
                        store.arena.usedBytes(), store.footprint(), store.heapFootprint(), store.spiller.loadedBytes))
                .containsOnly(0L);
        Backlog landed = random.nextBoolean() ? backlog.copy() : new Backlog(store);
        while (landed.size() < backlog.size()) {
            landed.add(backlog.piece(landed.size(), random.nextInt(2_000)));
            store.spiller.relieve();
        }
        assertThat(landed.footprint()).isEqualTo(backlog.footprint());
        backlog.release();
        landed.moveTo(agent);
    }

    @Test
    void aMailboxActsAsAList() {
        Mailbox mailbox = agent.mailbox();
        List<Entry> model = new ArrayList<>();
        List<Entry> unsent = new ArrayList<>();
        for (int step = 1; step <= STEPS; step++) {
            if (model.isEmpty() || adds(step)) {
                Entry entry = random.nextInt(10) == 0
                        ? new Entry.Returned(
                                step, new Undeliverable("r", content().payload(), "why"), null)
                        : new Entry.Letter(peer(2), step, -step, content());
                mailbox.add(entry);
                model.add(entry);
                Out written = new Out(0);
                mailbox.newest().writeTo(written);
                assertThat(written.toBytes()).isEqualTo(Codec.of(Entry.class).encode(entry));
                if (random.nextInt(3) == 0) {
                    mailbox.markSent(mailbox.newest());
                } else {
                    unsent.add(entry);
                }
            } else {
                String sender = model.get(random.nextInt(model.size())).sender();
                Entry oldest = model.stream()
                        .filter(entry -> entry.sender().equals(sender))
                        .findFirst()
                        .orElseThrow();
                assertThat(mailbox.hasNextFrom(Name.of(sender), oldest.seq())).isTrue();
                StoredEntry taken = mailbox.takeOldestFrom(Name.of(sender));
                assertThat(taken.toEntry()).isEqualTo(oldest);
                mailbox.release(taken);
                model.remove(oldest);
                unsent.remove(oldest);
            }
            if (step % 331 == 0) {
                boolean returnedToo = random.nextBoolean();
                mailbox.purge(returnedToo);
                model.removeIf(entry -> returnedToo || entry instanceof Entry.Letter);
                unsent.retainAll(model);
            }
            if (step % 89 == 0) {
                leaveAndComeBack();
                unsent = new ArrayList<>(model);
            }
            if (step % 97 == 0) {
                mailbox.rewind();
                unsent = new ArrayList<>(model);
            }
            compactAndCount(step);
            StoredEntry next = mailbox.nextUnsent();
            assertThat(next == null ? null : next.toEntry()).isEqualTo(unsent.isEmpty() ? null : unsent.getFirst());
            if (next != null && random.nextInt(5) == 0) {
                mailbox.markSent(next);
                unsent.removeFirst();
            }
            assertThat(mailbox.image(step % 2 == 0).entries()).isEqualTo(model);
            assertThat(mailbox.footprint())
                    .isEqualTo(model.stream().mapToLong(Entry::footprint).sum());
        }
    }

    /** A leader asks for queues and a follower does not, and both must cut a parcel into the same bytes. */
    @Test
    void anOutboxIsTheSameWhicheverLettersHaveMovedToQueues() {
        record Sent(String receiver, Outbox.Outgoing outgoing) {
            long seq() {
                return outgoing.letter().seq();
            }
        }
        Outbox outbox = agent.outbox();
        List<Sent> model = new ArrayList<>();
        for (int step = 1; step <= STEPS; step++) {
            String receiver = peer(step < STEPS / 2 ? 1 : 10);
            if (model.isEmpty() || adds(step)) {
                Entry.Letter letter = new Entry.Letter("agent", outbox.issue(0), -step, content());
                Spawn spawn = random.nextInt(30) == 0 ? new Spawn("Type", "host") : null;
                boolean alone =
                        outbox.add(Name.of(receiver), letter.seq(), -step, EncodedContent.of(letter.content()), spawn);
                assertThat(alone
                                && model.stream()
                                        .anyMatch(sent -> sent.receiver().equals(receiver)))
                        .isFalse();
                model.add(new Sent(receiver, new Outbox.Outgoing(letter, spawn)));
            } else if (random.nextInt(10) == 0) {
                Sent first = model.get(random.nextInt(model.size()));
                long through = first.seq() + random.nextInt(9);
                outbox.recall(Objects.requireNonNull(outbox.queueFor(first.receiver())), first.seq(), through, _ -> {});
                model.removeIf(sent ->
                        sent.receiver().equals(first.receiver()) && sent.seq() >= first.seq() && sent.seq() <= through);
            } else {
                Sent saved = model.get(random.nextInt(model.size()));
                if (!outbox.settleListed(saved.seq())) {
                    outbox.settle(Objects.requireNonNull(outbox.queueWith(saved.seq())), saved.seq());
                }
                model.removeIf(sent -> sent.receiver().equals(saved.receiver()) && sent.seq() <= saved.seq());
            }
            if (step % 89 == 0) {
                leaveAndComeBack();
            }
            compactAndCount(step);
            Map<String, List<Outbox.Outgoing>> expected = new LinkedHashMap<>();
            model.forEach(sent -> expected.computeIfAbsent(sent.receiver(), _ -> new ArrayList<>())
                    .add(sent.outgoing()));
            assertThat(outbox.image(step % 2 == 0).queues()).containsExactlyEntriesOf(expected);
            assertThat(outbox.hasMailFor(Name.of(receiver))).isEqualTo(expected.containsKey(receiver));
            assertThat(outbox.mark(Name.of(receiver)))
                    .isEqualTo(
                            expected.containsKey(receiver)
                                    ? expected.get(receiver).getFirst().letter().seq() - 1
                                    : outbox.issued());
            assertThat(outbox.footprint())
                    .isEqualTo((long) Footprint.QUEUE * expected.size()
                            + model.stream()
                                    .mapToLong(sent -> sent.outgoing().letter().footprint())
                                    .sum());
        }
        outbox.discard();
        assertThat(List.of(store.arena.usedBytes(), store.footprint(), store.footprintBeyondArena(), disk.usedBytes()))
                .containsOnly(0L);
    }

    @Test
    void lanesActAsAMapAndPackAlikeWhateverTheirHistory() {
        Lanes lanes = agent.lanes();
        Map<String, Long> model = new HashMap<>();
        for (int step = 1; step <= 3 * STEPS; step++) {
            String sender = peer(300);
            assertThat(lanes.last(Name.of(sender))).isEqualTo(model.getOrDefault(sender, Lanes.NONE));
            if (random.nextInt(100) < (step < STEPS ? 70 : 2)) {
                lanes.advance(Name.of(sender), step);
                model.put(sender, (long) step);
            } else {
                assertThat(lanes.forget(Name.of(sender), step)).isEqualTo(model.remove(sender) != null);
            }
            if (step % 50 == 0) {
                compactAndCount(step);
                assertThat(lanes.usedBytes()).isLessThan(512L + (long) Footprint.ITEM * model.size());
                Lanes other = new MailHeader("other", new MailStore()) {}.lanes();
                other.restore(new Lanes.Image(PackedLanes.of(model), 0, 0, Map.of()));
                assertThat(lanes.image(true).last()).isEqualTo(other.image(true).last());
            }
        }
    }

    @Test
    void aParcelThatIsPackedAgainFromASnapshotKeepsItsRecalls() {
        agent.outbox().add(Name.of("other"), agent.outbox().issue(5), 5, EncodedContent.of(content()), null);
        agent.outbox().orderRecall("other", true);
        Outbox.Image packed = agent.outbox().imageWithoutLetters();
        MailHeader fromSnapshot = new MailHeader("agent", store) {};
        fromSnapshot.outbox().restore(packed);

        assertThat(fromSnapshot.outbox().imageWithoutLetters()).isEqualTo(packed);
        assertThat(packed.recalls()).hasSize(1);
    }

    @Test
    void aRecallOfAnEmptyOutboxLeavesNothingThatASnapshotWouldLose() {
        agent.outbox().orderRecall("", false);
        MailHeader fromSnapshot = new MailHeader("agent", store) {};
        fromSnapshot.outbox().restore(agent.outbox().image(true));

        Content letter = content();
        for (MailHeader member : List.of(agent, fromSnapshot)) {
            member.outbox().add(Name.of("other"), member.outbox().issue(5), 5, EncodedContent.of(letter), null);
        }

        assertThat(agent.outbox().imageWithoutLetters())
                .isEqualTo(fromSnapshot.outbox().imageWithoutLetters());
    }
}
