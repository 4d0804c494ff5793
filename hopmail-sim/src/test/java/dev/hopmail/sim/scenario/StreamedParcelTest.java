package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.StateKey;
import dev.hopmail.client.Receipt;
import dev.hopmail.core.depot.Depot;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.group.Member;
import dev.hopmail.core.parcel.Fragment;
import dev.hopmail.core.parcel.ParcelFrame;
import dev.hopmail.core.parcel.Position;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.World;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An agent takes any backlog to another depot, a piece at a time, whatever fails meanwhile. */
class StreamedParcelTest {
    private static final int MIB = 1 << 20;
    private static final int BUDGET = 64 * MIB;
    private static final int VALUES = 3;
    /** To each receiver, about 2.5 MiB in all. */
    private static final int LETTERS = 200;

    private static final List<String> WAITING = Rig.numbered("waiting ".repeat(500), 40);

    enum Step {
        FIRST_PIECE,
        INSIDE_A_VALUE,
        INSIDE_A_LETTER,
        LAST_PIECE,
        LANDED
    }

    enum Fault {
        SOURCE_LEADER,
        TARGET_LEADER,
        ALL_LOSE_POWER,
        ALL_START_FROM_SNAPSHOTS,
        SPILL_DAMAGED,
        EVERY_SPILL_DAMAGED
    }

    private final Rig rig = new Rig();
    private final int source = rig.depotOf("host-1");
    private final int target = rig.depotOf("host-3");
    private List<String> receivers = List.of();
    private long sentBytes;
    private long mostHeap;
    private boolean struck;

    private static String letter(int number) {
        return number + "x".repeat(number == LETTERS / 2 ? MIB : number * 80);
    }

    private static byte[] value(int number) {
        byte[] bytes = new byte[700_000];
        new Random(number).nextBytes(bytes);
        return bytes;
    }

    /** Its outbox waits for that many names that do not exist yet, and its mailbox for its resumption. */
    private void createLaden(int absent) {
        receivers = Rig.numbered("absent-", absent);
        rig.on(
                "store",
                (turn, _) -> IntStream.range(0, VALUES).forEach(i -> turn.set(StateKey.bytes("value " + i), value(i))));
        rig.create("a", "host-1");
        rig.create("bystander-" + source, "host-2");
        rig.create("bystander-" + target, "host-4");
        rig.await(rig.sender.ask("a", "store"));
        receivers.forEach(this::writeTo);
        rig.await(rig.client.pause("a"));
        WAITING.forEach(text -> rig.send("a", text));
        rig.network.tap((_, _, frame, _) -> {
            if (frame instanceof ParcelFrame.Piece piece && !piece.alone()) {
                piece.fragments()
                        .forEach(fragment -> sentBytes += fragment.bytes().length());
                rig.cluster
                        .servers()
                        .forEach(server -> mostHeap = Math.max(
                                mostHeap,
                                states(server).mapToLong(DepotState::footprint).sum()));
            }
            return true;
        });
    }

    private void writeTo(String receiver) {
        rig.on(receiver, (turn, _) -> IntStream.range(0, LETTERS).forEach(i -> turn.send(receiver, letter(i))));
        rig.await(rig.sender.ask("a", receiver));
    }

    private static Stream<DepotState> states(SimServer server) {
        return server.members().values().stream()
                .map(SimServer.Running::service)
                .filter(Depot.class::isInstance)
                .map(depot -> ((Depot) depot).state());
    }

    private void shrinkServers() {
        for (SimServer server : rig.cluster.servers()) {
            server.memory(BUDGET);
            server.machine().kill();
            rig.cluster.restart(server.machine());
            rig.runSeconds(4);
        }
    }

    private void beginMove() {
        var _ = rig.client.move("a", "host-3");
    }

    private boolean isIn(int depot) {
        return rig.leaderOf(depot).members().get(depot).agents().anyMatch(agent -> agent.name.equals("a"));
    }

    private void assertAllIsThereOnceAndInOrder() {
        rig.await(rig.client.resume("a"));
        List<String> expected = Stream.of(List.of("store"), receivers, WAITING)
                .flatMap(List::stream)
                .toList();
        assertThat(rig.awaitDiary("a", expected.size()).stream().filter(line -> !line.startsWith("later")))
                .isEqualTo(expected);
        var state = rig.await(rig.client.read("a"));
        for (int i = 0; i < VALUES; i++) {
            assertThat(Arrays.equals(state.get(StateKey.bytes("value " + i)).orElseThrow(), value(i)))
                    .isTrue();
        }
        List<String> letters =
                IntStream.range(0, LETTERS).mapToObj(StreamedParcelTest::letter).toList();
        for (String receiver : receivers) {
            rig.create(receiver, "host-5");
            assertThat(rig.awaitDiary(receiver, LETTERS).equals(letters))
                    .as("mail to " + receiver)
                    .isTrue();
            rig.await(rig.client.retire(receiver));
        }
        rig.until(() -> rig.cluster.servers().stream()
                .flatMap(StreamedParcelTest::states)
                .allMatch(depot -> depot.totals.mail.backlogs() == 0 && depot.inbound.footprint() == 0));
    }

    private boolean isAt(Step step, Object frame) {
        if (!(frame instanceof ParcelFrame.Piece piece)) {
            return step == Step.LANDED
                    && frame instanceof ParcelFrame.Have have
                    && have.next().isEnd();
        }
        Fragment first = piece.fragments().getFirst();
        return switch (step) {
            case FIRST_PIECE -> piece.from().equals(Position.START);
            case INSIDE_A_VALUE ->
                !first.mail() && piece.from().item() > 1 && piece.from().offset() > 0;
            case INSIDE_A_LETTER ->
                first.mail() && first.partBytes() > MIB && piece.from().item() > 2 * LETTERS;
            case LAST_PIECE -> piece.to().isEnd();
            case LANDED -> false;
        };
    }

    /** Lets the parcel come just that far, and gives the action that lets it go on. */
    private Runnable stopAt(Step step) {
        Predicate<Object> lost = frame -> {
            struck |= isAt(step, frame);
            return struck
                    && (step == Step.LANDED
                            ? frame instanceof ParcelFrame.Have
                            : frame instanceof ParcelFrame.Piece || frame instanceof ParcelFrame.Probe);
        };
        Runnable goOn = rig.drop(lost::test);
        beginMove();
        rig.until(() -> struck);
        rig.runSeconds(1);
        return goOn;
    }

    private void crash(List<SimServer> servers) {
        servers.forEach(server -> server.machine().cutPower());
        rig.runSeconds(3);
        servers.forEach(server -> rig.cluster.restart(server.machine()));
    }

    /** Afterwards no member would replay any entry about the parcel so far. */
    private void snapshotBothEnds() {
        for (int depot : List.of(source, target)) {
            long applied = rig.leaderOf(depot)
                    .members()
                    .get(depot)
                    .member()
                    .logStatus()
                    .appliedIndex();
            rig.onDisksOf(depot, disk -> disk.snapshotEvery(1));
            rig.send("bystander-" + depot, "note");
            rig.onDisksOf(
                    depot, disk -> rig.until(() -> disk.durable().snapshot().index() >= applied));
            rig.onDisksOf(depot, disk -> disk.snapshotEvery(16 * MIB));
        }
    }

    static Stream<Arguments> stepsAndFaults() {
        return Stream.of(Step.values())
                .flatMap(step -> Stream.of(Fault.values()).map(fault -> Arguments.of(step, fault)));
    }

    @ParameterizedTest
    @MethodSource("stepsAndFaults")
    void whoeverLeadsNextCarriesOn(Step step, Fault fault) {
        createLaden(3);
        Runnable goOn = stopAt(step);
        switch (fault) {
            case SOURCE_LEADER -> crash(List.of(rig.leaderOf(source)));
            case TARGET_LEADER -> crash(List.of(rig.leaderOf(target)));
            case ALL_LOSE_POWER -> crash(rig.cluster.servers());
            case ALL_START_FROM_SNAPSHOTS -> {
                snapshotBothEnds();
                crash(rig.cluster.servers());
            }
            case EVERY_SPILL_DAMAGED ->
                rig.cluster.servers().forEach(server -> server.spill().damage(new Random(1), 1_000));
            case SPILL_DAMAGED -> rig.leaderOf(source).spill().damage(new Random(1), 1_000);
        }
        sentBytes = 0;
        goOn.run();

        rig.until(() -> isIn(target));
        if (step.compareTo(Step.INSIDE_A_LETTER) >= 0) {
            assertThat(sentBytes).as("of 10 MiB, sent after the fault").isLessThan(5 * MIB);
        }
        assertAllIsThereOnceAndInOrder();
    }

    @Test
    void aBacklogLargerThanTheBudgetHopsWhileMailGoesOnComing() {
        shrinkServers();
        createLaden(32);
        List<String> later = Rig.numbered("later ", 50);
        rig.network.bandwidth(
                rig.cluster.servers().stream().map(SimServer::machine).toList(), 400_000_000);

        beginMove();
        rig.until(() -> sentBytes > MIB);
        var receipts = later.stream().map(text -> rig.sender.send("a", text)).toList();

        rig.until(() -> isIn(target));
        assertThat(receipts.stream().map(rig::await)).allMatch(Receipt::acknowledged);
        assertThat(sentBytes).isGreaterThan(BUDGET);
        assertThat(mostHeap).isLessThan(BUDGET / 2);
        assertAllIsThereOnceAndInOrder();
        assertThat(rig.diary("a").stream().filter(line -> line.startsWith("later")))
                .isEqualTo(later);
    }

    @Test
    void itIsRescuedFromADarkDistrict() {
        shrinkServers();
        createLaden(10);

        List.of("host-1", "host-2").forEach(host -> rig.machine(host).cutPower());

        rig.until(() -> isIn(target) || isIn(rig.depotOf("host-5")));
        assertAllIsThereOnceAndInOrder();
    }

    @Test
    void aRescueLeavesALongBacklogInItsDepotIfAHostThereIsUp() {
        createLaden(5);
        Rig.numbered("crowd-", 140).forEach(agent -> rig.create(agent, "host-2"));

        rig.machine("host-1").cutPower();

        rig.until(() -> rig.hostOf("a").equals("host-2"));
        assertThat(sentBytes).isZero();
    }

    @Test
    void itWaitsWhileAMemberOfItsTargetCannotSpill() {
        shrinkServers();
        createLaden(32);
        rig.runSeconds(20);
        SimServer full = rig.leaderOf(target);
        full.spill().full(true);

        beginMove();
        rig.world.runFor(10 * World.SECOND);
        assertThat(isIn(target)).isFalse();
        assertThat(states(full).mapToLong(DepotState::footprint).sum()).isBetween(BUDGET / 2L, (long) BUDGET);

        full.spill().full(false);
        rig.until(() -> isIn(target));
        assertAllIsThereOnceAndInOrder();
    }

    private SimServer followerOf(int depot) {
        return rig.cluster.servers().stream()
                .filter(server -> !server.equals(rig.leaderOf(depot)))
                .findFirst()
                .orElseThrow();
    }

    /** The most that its depots count in the next ten seconds. */
    private long peakOf(SimServer server) {
        long peak = 0;
        for (int step = 0; step < 1_000; step++) {
            rig.world.runFor(10 * World.MILLI);
            peak = Math.max(
                    peak, states(server).mapToLong(DepotState::footprint).sum());
        }
        return peak;
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMemberThatCannotSpillStaysWithinItsBudgetThroughout(boolean leads) {
        shrinkServers();
        createLaden(32);
        rig.runSeconds(20);
        SimServer full = leads ? rig.leaderOf(target) : followerOf(target);
        full.spill().full(true);

        beginMove();
        assertThat(peakOf(full)).isBetween(BUDGET / 2L, (long) BUDGET);

        full.spill().full(false);
        rig.until(() -> isIn(target));
    }

    @Test
    void soDoesOneThatWasDownMeanwhile() {
        shrinkServers();
        createLaden(32);
        SimServer full = followerOf(target);
        full.machine().kill();
        beginMove();
        rig.until(() -> isIn(target));

        rig.cluster.restart(full.withoutSpill().machine());
        assertThat(peakOf(full)).isLessThan(BUDGET);
        Member<?> member = Objects.requireNonNull(full.members().get(target)).member();
        assertThat(member.logStatus().waitingFor()).contains("until its disk has room");

        full.spill().full(false);
        rig.until(() ->
                Objects.requireNonNull(full.members().get(target)).agents().anyMatch(agent -> agent.name.equals("a")));
        assertThat(member.logStatus().waitingFor()).isEmpty();
        // Large reads are refused until it has spilled what it held.
        rig.until(() -> member.headroom().spare() > BUDGET / 2);
        rig.runSeconds(0.1);
        assertAllIsThereOnceAndInOrder();
    }

    @Test
    void soDoesOneWhoseSnapshotHasAnAgentWithALongBacklog() {
        shrinkServers();
        createLaden(6);
        rig.await(rig.client.resume("a"));
        rig.runSeconds(20);
        SimServer full = rig.leaderOf(source);
        full.spill().full(true);
        rig.onDisksOf(source, disk -> disk.snapshotEvery(4 * BUDGET));
        Rig.numbered("more-", 12).forEach(this::writeTo);

        rig.onDisksOf(source, disk -> disk.snapshotEvery(1));
        var _ = rig.sender.send("bystander-" + source, "note");
        assertThat(peakOf(full)).isLessThan(BUDGET);
    }

    @Test
    void itStaysWhereItIsUntilItsTargetHasDiskForIt() {
        createLaden(10);
        rig.cluster.servers().forEach(server -> server.quota(server.spill().usedBytes() + 16 * MIB));
        rig.runSeconds(3);

        beginMove();
        rig.runSeconds(5);
        assertThat(isIn(source)).isTrue();

        rig.cluster.servers().forEach(server -> server.quota(1L << 40));
        rig.until(() -> isIn(target));
        assertAllIsThereOnceAndInOrder();
    }

    @Test
    void itStaysWhileOnlyAFollowerOfItsTargetLacksDisk() {
        shrinkServers();
        createLaden(10);
        SimServer tight = followerOf(target);
        tight.quota(tight.spill().usedBytes() + 16 * MIB);
        rig.runSeconds(3);
        beginMove();
        rig.runSeconds(5);
        assertThat(isIn(source)).isTrue();

        tight.quota(1L << 40);
        rig.until(() -> isIn(target));
        assertAllIsThereOnceAndInOrder();
    }

    @ParameterizedTest
    @CsvSource({"FIRST_PIECE, false", "INSIDE_A_LETTER, false", "INSIDE_A_LETTER, true", "LANDED, false", "LANDED, true"
    })
    void aRestoreLandsOneThatWasOnItsWay(Step step, boolean fromSnapshots) {
        createLaden(3);
        Runnable goOn = stopAt(step);
        if (fromSnapshots) {
            snapshotBothEnds();
        }
        Backup backup = new Backup(rig.cluster);
        goOn.run();

        backup.restore();
        rig.runSeconds(3);

        assertThat(isIn(target)).isTrue();
        assertAllIsThereOnceAndInOrder();
    }
}
