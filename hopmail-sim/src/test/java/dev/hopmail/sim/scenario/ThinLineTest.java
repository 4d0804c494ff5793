package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.Effect;
import dev.hopmail.core.call.Counter;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.sim.cluster.SimDownloads;
import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A host behind a slow line, or one that is paid for by the byte. */
final class ThinLineTest {
    private static final String THIN = "host-1";

    private SimDownloads downloads;
    private final Rig rig = new Rig(
            3,
            3,
            2,
            2,
            Tuning.DEFAULT,
            cluster -> downloads = cluster.host(THIN).downloadBundles());
    private long bytes;
    private long frames;

    ThinLineTest() {
        rig.breakerShared = false;
        rig.on("trip", (turn, _) -> turn.effect(Effect.at(THIN, "breaker", turn.self(), "open")));
        rig.on("visit", (turn, _) -> {
            turn.effect(Effect.at(THIN, "breaker", turn.self(), "open"));
            turn.hop(THIN);
        });
        rig.create("local", THIN);
        rig.network.tap((from, to, _, size) -> {
            if (from.name().equals(THIN) || to.name().equals(THIN)) {
                bytes += size;
                frames++;
            }
            return true;
        });
    }

    private void deploy(int size) {
        byte[] jar = new byte[size];
        new Random(1).nextBytes(jar);
        new RosterDesk(rig).deploy(jar, Rig.TYPE);
    }

    /** From the order to the breaker. */
    private double secondsToTrip(String agent, String order) {
        long began = rig.world.now();
        int before = rig.breakerActions.size();
        rig.send(agent, order);
        rig.until(() -> rig.breakerActions.size() > before);
        return (double) (rig.world.now() - began) / World.SECOND;
    }

    @ParameterizedTest
    @CsvSource({"19200, 0, 60000", "64000, 0, 900000", "64000, 300, 100000", "2000000, 300, 900000"})
    void aDownloadHoldsUpNoCommandAndTakesAboutHalfOfTheLine(int bitsPerSecond, int oneWayMillis, int size) {
        rig.network.bandwidth(List.of(rig.machine(THIN)), bitsPerSecond);
        rig.network.lengthen(rig.machine(THIN), oneWayMillis * World.MILLI);
        rig.runSeconds(5);
        double usual = secondsToTrip("local", "trip");
        long began = rig.world.now();
        deploy(size);

        while (!downloads.has(1)) {
            assertThat(secondsToTrip("local", "trip")).isLessThan(usual + 1);
            rig.runSeconds(3.1);
            assertThat(rig.world.now() - began).isLessThan(600 * World.SECOND);
        }

        double seconds = (double) (rig.world.now() - began) / World.SECOND;
        double atFullRate = 8.0 * size / bitsPerSecond;
        assertThat(seconds).isBetween(1.8 * atFullRate, 20 + (oneWayMillis == 0 ? 3 : 6) * atFullRate);
        assertThat(rig.count(Counter.HOSTS_FAILED)).isZero();
    }

    @Test
    void aFastLineIsNotHeldBack() {
        deploy(1_000_000);
        rig.runSeconds(1.5);

        assertThat(downloads.has(1)).isTrue();
    }

    @Test
    void anAgentsCommandDoesNotWaitForTheJarButItsHandlersDo() {
        rig.create("visitor", "host-2");
        List<Boolean> hadTheJar = new ArrayList<>();
        rig.on("arrival", (_, _) -> hadTheJar.add(downloads.has(1)));
        rig.on("later", (_, _) -> hadTheJar.add(downloads.has(1)));
        rig.network.bandwidth(List.of(rig.machine(THIN)), 64_000);
        deploy(150_000);
        rig.runSeconds(10);

        assertThat(secondsToTrip("visitor", "visit")).isLessThan(2);
        rig.send("visitor", "later");
        assertThat(rig.hostOf("visitor")).isEqualTo(THIN);
        assertThat(downloads.has(1)).isFalse();

        assertThat(rig.awaitDiary("visitor", 2)).containsExactly("visit", "later");
        assertThat(hadTheJar).containsExactly(true, true);
    }

    @Test
    void anAgentThatHopsToItsOwnHostRunsOnDuringTheDownload() {
        rig.network.bandwidth(List.of(rig.machine(THIN)), 64_000);
        deploy(900_000);
        rig.runSeconds(5);

        for (int i = 0; i < 3; i++) {
            assertThat(secondsToTrip("local", "visit")).isLessThan(2);
            rig.runSeconds(2);
        }
        assertThat(rig.inspect("local").location().incarnation()).isGreaterThan(3);
        assertThat(downloads.has(1)).isFalse();
    }

    @Test
    void anAgentThatWasIdleSinceItsHostRestartedRunsOnDuringTheDownload() {
        rig.machine(THIN).kill();
        rig.cluster.restart(rig.machine(THIN));
        rig.runSeconds(15);
        rig.network.bandwidth(List.of(rig.machine(THIN)), 64_000);
        deploy(150_000);
        rig.runSeconds(5);

        double seconds = secondsToTrip("local", "trip");

        assertThat(rig.hostOf("local")).isEqualTo(THIN);
        assertThat(seconds).isLessThan(2);
    }

    @Test
    void anAgentThatComesBackDuringTheDownloadDoesNotRunTheOldCodeAgain() {
        rig.network.bandwidth(List.of(rig.machine(THIN)), 64_000);
        deploy(150_000);
        rig.runSeconds(5);
        assertThat(secondsToTrip("local", "trip")).isLessThan(2);
        rig.move("local", "host-2");
        rig.runSeconds(1);
        List<Boolean> hadTheJar = new ArrayList<>();
        rig.on("arrival", (_, _) -> hadTheJar.add(downloads.has(1)));

        assertThat(secondsToTrip("local", "visit")).isLessThan(2);
        assertThat(downloads.has(1)).isFalse();
        rig.until(() -> !hadTheJar.isEmpty());

        assertThat(hadTheJar).containsExactly(true);
    }

    @Test
    void aDownloadGoesOnAfterACutAndARestart() {
        rig.network.bandwidth(List.of(rig.machine(THIN)), 256_000);
        deploy(600_000);
        rig.until(() -> downloads.bytes(1) > 200_000);
        Runnable mend = rig.isolate(rig.machine(THIN));
        rig.runSeconds(130);
        mend.run();
        rig.until(() -> downloads.bytes(1) > 400_000);
        rig.machine(THIN).kill();
        rig.cluster.restart(rig.machine(THIN));
        rig.until(() -> downloads.has(1));

        assertThat(bytes).isLessThan(700_000);
    }

    private long framesInAMinute() {
        rig.runSeconds(15);
        frames = 0;
        rig.runSeconds(60);
        return frames;
    }

    @Test
    void anIdleMeteredHostSendsUnderATenth() {
        long usual = framesInAMinute();
        rig.cluster.host(THIN).meter();

        assertThat(framesInAMinute()).isLessThan(usual / 10);
        assertThat(secondsToTrip("local", "trip")).isLessThan(0.5);
        assertThat(rig.count(Counter.HOSTS_FAILED)).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4, 7, 10})
    void aMeteredHostThatFallsSilentIsGivenUpWithinTwelveAndAHalfSeconds(int idleSeconds) {
        rig.cluster.host(THIN).meter();
        rig.runSeconds(idleSeconds);
        rig.machine(THIN).cutPower();
        rig.runSeconds(12.5);

        assertThat(rig.hostOf("local")).isEqualTo("host-2");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4, 7, 10, 25})
    void aMeteredHostOutlastsItsLeader(int idleSeconds) {
        rig.cluster.hosts().forEach(host -> host.meter());
        rig.runSeconds(idleSeconds);
        rig.leaderOf(rig.depotOf(THIN)).machine().cutPower();
        rig.runSeconds(3);

        assertThat(secondsToTrip("local", "trip")).isLessThan(4);
        rig.runSeconds(40);
        assertThat(rig.hostOf("local")).isEqualTo(THIN);
        assertThat(rig.count(Counter.HOSTS_FAILED)).isZero();
    }

    @Test
    void aLeaderThatMeteredHostsCannotReachHandsOver() {
        rig.cluster.hosts().forEach(host -> host.meter());
        rig.runSeconds(3);
        var deaf = rig.leaderOf(rig.depotOf(THIN));
        rig.network.partition(List.of(deaf.machine()), List.of(rig.machine(THIN), rig.machine("host-2")), true);
        rig.runSeconds(15);

        assertThat(rig.leaderOf(rig.depotOf(THIN))).isNotSameAs(deaf);
        assertThat(secondsToTrip("local", "trip")).isLessThan(4);
    }
}
