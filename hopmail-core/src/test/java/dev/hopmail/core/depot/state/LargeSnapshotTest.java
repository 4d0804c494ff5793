package dev.hopmail.core.depot.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Payload;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.group.Chunks;
import dev.hopmail.core.group.SteadyTime;
import dev.hopmail.core.mail.Backlog;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.Outbox;
import dev.hopmail.core.mail.OutsideLane;
import dev.hopmail.core.parcel.Arriving;
import dev.hopmail.core.parcel.Cargo;
import dev.hopmail.core.parcel.Cutter;
import dev.hopmail.core.parcel.Newborn;
import dev.hopmail.core.parcel.Parcel;
import dev.hopmail.core.parcel.ParcelFrame;
import dev.hopmail.core.parcel.Parcels;
import dev.hopmail.core.parcel.Position;
import dev.hopmail.core.store.Name;
import dev.hopmail.core.uplink.Action;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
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

    private DepotState throughSmallChunks() {
        List<byte[]> chunks = new ArrayList<>();
        state.snapshot(MIB).forEachRemaining(chunks::add);
        assertThat(chunks.stream().map(chunk -> chunk.length)).allMatch(length -> length < 4 * MIB);
        return restore(chunks);
    }

    private void comesBackTheSame(Resident agent) {
        state.recount(agent);
        Resident restored = throughSmallChunks().agent(agent.name);
        assertThat(Arrays.equals(asParcel(restored), asParcel(agent))).isTrue();
        assertThat(restored.footprint()).isEqualTo(agent.footprint());
    }

    private void addEffects(Resident agent) {
        for (int i = 0; i < 70; i++) {
            agent.effects.record(act("device " + i % 3, payload()), true, new SteadyTime(1, i), 0, null);
        }
    }

    private static Action.Act act(String device, Payload command) {
        return new Action.Act("gear", device, command, 0, false, "host", 7, false, null, false, 1, "", 0);
    }

    private void addReplies(Resident agent) {
        for (int entry = 1; entry <= 210; entry++) {
            String sender = "client " + entry % 3;
            OutsideLane lane = agent.outside.containsKey(sender) ? agent.outside.get(sender) : agent.addLane(sender);
            lane.append(entry, entry, true);
            agent.reached("@" + sender, entry, OutsideLane.Stage.HANDLED, payload());
        }
        agent.addLane("idle");
    }

    private void addSkipped(Resident agent) {
        agent.keepSkipped(IntStream.range(0, 32)
                .mapToObj(i -> new Skips.Kept(
                        "id " + i, "a timer", null, new Payload("Kind", new byte[250_000]), "", i, "admin", false))
                .toList());
    }

    private void addSenders(Resident agent) {
        for (int i = 1; i <= 40_000; i++) {
            agent.lanes().advance(Name.of("sender".repeat(25) + i), i);
        }
    }

    @Test
    void aLargeAgentIsWrittenInPartsAndComesBackTheSame() {
        comesBackTheSame(add("large", 60));
    }

    @Test
    void soAreItsEffects() {
        Resident agent = add("large", 1);
        addEffects(agent);
        comesBackTheSame(agent);
    }

    @Test
    void soAreItsReplies() {
        Resident agent = add("large", 1);
        addReplies(agent);
        comesBackTheSame(agent);
    }

    @Test
    void soIsWhatItSkipped() {
        Resident agent = add("large", 1);
        addSkipped(agent);
        comesBackTheSame(agent);
    }

    @Test
    void soAreItsLanes() {
        Resident agent = add("large", 1);
        addSenders(agent);
        comesBackTheSame(agent);
    }

    @Test
    void soIsAParcelEvenIfItsAgentHasComeBack() {
        Resident agent = add("large", 30);
        addEffects(agent);
        addReplies(agent);
        addSkipped(agent);
        addSenders(agent);
        state.recount(agent);
        byte[] left = asParcel(agent);
        Parcel parcel = state.outbound.put(2, agent.frozenWithoutBacklog(), Backlog.of(agent));
        state.remove(agent);
        byte[] back = asParcel(add("large", 20));

        DepotState restored = throughSmallChunks();

        assertThat(restored.outbound.parcels()).singleElement().satisfies(same -> {
            assertThat(same.id()).isEqualTo(parcel.id());
            assertThat(Arrays.equals(Codec.of(Cargo.class).encode(AgentImages.of(restored, same)), left))
                    .isTrue();
        });
        assertThat(Arrays.equals(asParcel(restored.agent("large")), back)).isTrue();
    }

    @Test
    void soIsAParcelThatHasPartlyLanded() {
        Resident agent = add("large", 30);
        addReplies(agent);
        state.recount(agent);
        Cutter cutter = new Cutter(agent.frozenWithoutBacklog(), Backlog.of(agent));
        List<ParcelFrame.Piece> frames = Parcels.cut(cutter, Position.START, 100_000);
        frames.subList(0, frames.size() - 1).forEach(frame -> state.inbound.add(2, frame));

        DepotState restored = throughSmallChunks();
        Arriving parcel = restored.inbound.add(2, frames.getLast());
        Resident landed = new Resident((AgentImage) parcel.takePart(Cargo.class), restored.totals.mail);
        AgentParts.restore(landed, parcel);

        assertThat(Arrays.equals(asParcel(landed), asParcel(state.agent("large"))))
                .isTrue();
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
