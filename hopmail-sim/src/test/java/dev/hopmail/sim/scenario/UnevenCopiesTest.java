package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.hopmail.client.HopmailException;
import dev.hopmail.core.group.GroupFrame;
import dev.hopmail.core.restore.Restoration.Claim;
import dev.hopmail.sim.cluster.Folder;
import dev.hopmail.sim.cluster.SimServer;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Copies between which only mail has passed are refused, or else lose and repeat none of it. */
class UnevenCopiesTest {
    private static final int LETTERS = 40;

    private final Rig rig = new Rig();
    private final List<SimServer> servers = rig.cluster.servers();

    private List<Folder> copy() {
        return servers.stream().map(each -> each.folder().copyFiles()).toList();
    }

    /** Restores every group as it is now, but that one from the early copies. */
    private void restoreBehind(int group, List<Folder> early) {
        servers.forEach(server -> server.machine().kill());
        for (int i = 0; i < servers.size(); i++) {
            Folder mixed = servers.get(i).folder().copyFiles();
            mixed.put(group, early.get(i).disks().get(group));
            servers.get(i).swapFolder(mixed);
        }
        servers.forEach(server -> rig.cluster.restart(server.machine()));
    }

    private boolean stepPasses() {
        return catchThrowableOfType(HopmailException.class, () -> Backup.step(rig.cluster, Claim.BACKUP)) == null;
    }

    /** Has a letter cross depots, and restores that host's depot from before it. False if that is refused. */
    private boolean restoreWithOneDepotBehind(String host) {
        rig.create("writer", "host-1");
        rig.create("reader", "host-3");
        rig.on("write", (turn, _) -> turn.send("reader", "letter"));
        rig.await(rig.client.pause("writer"));
        rig.send("writer", "write");
        rig.runSeconds(3);
        List<Folder> early = copy();
        rig.await(rig.client.resume("writer"));
        assertThat(rig.awaitDiary("reader", 1)).containsExactly("letter");

        restoreBehind(rig.depotOf(host), early);
        return stepPasses();
    }

    @Test
    void copiesOfDifferentMomentsLoseNoMailBetweenDepots() {
        if (restoreWithOneDepotBehind("host-3")) {
            rig.runSeconds(60);
            assertThat(rig.diary("writer")).containsExactly("write");
            assertThat(rig.diary("reader")).containsExactly("letter");
        }
    }

    @Test
    void copiesOfDifferentMomentsRepeatNoMailBetweenDepots() {
        if (restoreWithOneDepotBehind("host-1")) {
            rig.await(rig.client.resume("writer"));
            rig.runSeconds(60);
            assertThat(rig.diary("reader")).containsExactly("letter");
        }
    }

    /** The letter goes by way of the home, so its receiver never hears from its sender's depot. */
    @ParameterizedTest
    @CsvSource({"host-1, host-3", "host-3, host-1"})
    void theRefusalNamesTheGroupsAndOutlastsElectionsUntilTheLossIsAccepted(String behind, String ahead) {
        assertThat(restoreWithOneDepotBehind(behind)).isFalse();
        for (int cuts = 0; cuts < 5; cuts++) {
            servers.forEach(server -> server.machine().cutPower());
            servers.forEach(server -> rig.cluster.restart(server.machine()));
            rig.runSeconds(3);
        }
        for (Claim claim : List.of(Claim.BACKUP, Claim.EXACT)) {
            assertThatThrownBy(() -> Backup.step(rig.cluster, claim))
                    .hasMessageContaining(
                            "depot " + rig.depotOf(ahead) + " is later than depot " + rig.depotOf(behind));
        }

        assertThat(Backup.step(rig.cluster, Claim.PARTIAL)).hasSize(5);
        rig.await(rig.newClient().sender("ops/new").ask("reader", "new"));
        // What the others had heard of the lost future does not spoil the next backup.
        new Backup(rig.cluster).restore();
        assertThat(rig.diary("reader")).contains("new");
    }

    @Test
    void aHomeFromBeforeARetirementIsRefused() {
        rig.create("a", "host-1");
        rig.on("retire", (turn, _) -> turn.retire());
        rig.runSeconds(3);
        List<Folder> early = copy();
        rig.send("a", "retire");
        rig.until(() -> rig.copies() == 0);

        restoreBehind(rig.home(), early);
        assertThatThrownBy(() -> Backup.step(rig.cluster, Claim.BACKUP)).hasMessageContaining("is later than home");
    }

    /** Groups of 0.3.0 told each other no positions. */
    @KnownIssue
    void copiesByAnEarlierReleaseLoseNoMailBetweenDepots() {
        rig.drop(frame -> frame instanceof GroupFrame.Reached);
        if (restoreWithOneDepotBehind("host-3")) {
            rig.runSeconds(60);
            List<String> diary = rig.diary("reader");
            ExpectedFailure.rightBehaviour(() -> assertThat(diary).containsExactly("letter"));
        }
    }

    @Test
    void whatADepotHasHeardIsInItsSnapshots() {
        rig.create("writer", "host-1");
        rig.create("reader", "host-3");
        rig.on("write", (turn, _) -> turn.send("reader", "letter"));
        rig.runSeconds(3);
        List<Folder> early = copy();
        rig.send("writer", "write");
        rig.awaitDiary("reader", 1);
        int depot = rig.depotOf("host-3");
        // No later entry may say it again.
        rig.drop(frame -> frame instanceof GroupFrame.Reached);
        for (int i = 0; i < 30; i++) {
            rig.send("reader", "x".repeat(50_000));
        }
        rig.runSeconds(3);

        restoreBehind(rig.depotOf("host-1"), early);
        assertThatThrownBy(() -> Backup.step(rig.cluster, Claim.BACKUP))
                .hasMessageContaining("depot " + depot + " is later");
    }

    /** Starts a letter every 20 ms from one depot to another, and stops in the middle of them. */
    private void writeFor(int millis) {
        rig.create("writer", "host-1");
        rig.create("reader", "host-3");
        rig.on("write", (turn, _) -> turn.setTimer("next", Duration.ofMillis(20)));
        rig.on("timer next", (turn, _) -> {
            int number = turn.get(Rig.COUNT, 0) - 2;
            turn.send("reader", "letter " + number);
            if (number + 1 < LETTERS) {
                turn.setTimer("next", Duration.ofMillis(20));
            }
        });
        rig.runSeconds(3);
        rig.send("writer", "write");
        rig.runSeconds(millis / 1e3);
    }

    private void assertEveryLetterOnce() {
        assertThat(rig.awaitDiary("reader", LETTERS)).isEqualTo(Rig.numbered("letter ", LETTERS));
    }

    static IntStream moments() {
        return IntStream.range(0, 12).map(i -> 15 + 7 * i);
    }

    @ParameterizedTest
    @MethodSource("moments")
    void copiesOfOneMomentPassWhateverWasUnderWay(int millis) {
        writeFor(millis);
        new Backup(rig.cluster).restore();
        assertEveryLetterOnce();
    }

    @ParameterizedTest
    @MethodSource("moments")
    void copiesThatAreMillisecondsApartAreRefusedOrRight(int millis) {
        writeFor(200);
        List<Folder> early = copy();
        rig.runSeconds((millis - 14) / 2e3);
        restoreBehind(rig.depotOf(millis % 2 == 0 ? "host-1" : "host-3"), early);
        if (stepPasses()) {
            assertEveryLetterOnce();
        }
    }
}
