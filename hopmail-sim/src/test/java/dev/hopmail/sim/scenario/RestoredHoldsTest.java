package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Outcome;
import dev.hopmail.client.Hold;
import dev.hopmail.client.HoldScope;
import dev.hopmail.client.HoldStatus;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.hold.HoldFrame;
import dev.hopmail.core.lock.Lock;
import dev.hopmail.core.lock.Target;
import dev.hopmail.core.log.Testimony;
import dev.hopmail.core.restore.Plan;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.sim.cluster.SimRestore;
import dev.hopmail.sim.cluster.SimServer;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup may be older than a hold. */
class RestoredHoldsTest extends HeldGrid {
    private void restoreUnreviewed(Backup backup) {
        SimRestore restore = new SimRestore(grid.cluster);
        Backup.tellClients(grid.cluster, restore.runUnreviewed(restore.plan(backup.remains())));
        settle();
    }

    private List<String> ids() {
        return holds().stream().map(status -> status.hold().id()).toList();
    }

    private void review() {
        grid.await(grid.client.releaseHold(Hold.RESTORE));
    }

    @Test
    void eachRestoreStopsAllSwitchingUntilItIsReviewed() {
        for (int restores = 0; restores < 2; restores++) {
            restoreUnreviewed(new Backup(grid.cluster));

            assertStopped(closeAt("host-1"), Hold.RESTORE);
            review();
            assertThat(closeAt("host-1").status()).isEqualTo(Outcome.Status.CONFIRMED);
        }
    }

    @Test
    void aLockStillWithholdsAndCountsARepeatUnderTheStop() {
        restoreUnreviewed(loseATrip());
        grid.outcomes.clear();

        tripAgain();

        assertThat(grid.statuses()).containsExactly(Outcome.Status.UNKNOWN);
        assertThat(listing().locks()).singleElement().matches(Lock::balanced);
    }

    @Test
    void itKeepsWhatOnlyTheServersKnow() {
        HoldStatus ended = hold(HoldScope.ofHost("host-2"));
        Backup backup = new Backup(grid.cluster);
        release(ended);
        var _ = drop(frame -> frame instanceof DepotFrame.HoldsChanged);
        HoldStatus later = hold(TIE);
        grid.cluster.hosts().forEach(host -> host.machine().kill());

        restoreUnreviewed(backup);

        assertThat(ids()).containsExactly(later.hold().id(), Hold.RESTORE);
    }

    @Test
    void itKeepsWhatOnlyTheDiskOfAHostKnowsThoughThatReturnsAfterTheReview() {
        Backup backup = new Backup(grid.cluster);
        HoldStatus later = hold(HoldScope.ofHost("host-2"));
        grid.kill("host-2");
        emptyServers();

        restoreUnreviewed(backup);
        grid.await(grid.client.releaseHold(Hold.RESTORE));
        assertThat(ids()).isEmpty();
        grid.restart("host-2");
        grid.runSeconds(8);
        unlock(Target.ALL, true);

        assertThat(ids()).containsExactly(later.hold().id());
        assertStopped(closeAt("host-2"), later.hold().id());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHostsEmergencyStopCoversOtherRegionsOnlyUntilTheReview(boolean late) {
        Backup backup = new Backup(grid.cluster);
        hold(HoldScope.EVERYTHING);
        grid.cluster.hosts().stream()
                .filter(_ -> late)
                .forEach(host -> host.machine().kill());
        emptyServers();
        restoreUnreviewed(backup);
        review();
        settle();

        grid.cluster.hosts().forEach(host -> grid.cluster.restart(host.machine()));
        grid.runSeconds(10);

        assertThat(holds())
                .isNotEmpty()
                .allMatch(status -> status.hold().scope().namesPlace() == late);
        for (String host : List.of("host-1", "host-2")) {
            String region = grid.cluster.topology().host(host).region();
            assertThat(holds()).anyMatch(status -> status.hold().scope().coversHost(region, host));
        }
    }

    @Test
    void aSalvageKeepsAHoldThatTheRosterHasLost() {
        Images images = new Images(grid.cluster, ClusterMap.ROSTER);
        HoldStatus later = hold(TIE);
        grid.runSeconds(3);
        images.putBack();
        grid.runSeconds(15);
        assertThat(Images.halt(grid.cluster, ClusterMap.ROSTER)).isNotEmpty();

        Backup.salvage(grid.cluster);
        settle();

        assertThat(ids()).containsExactly(later.hold().id());
        assertStopped(closeAt("host-1"), later.hold().id());
    }

    /** No witness is heard, so the roster serves. It then changes its book that often. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2, 3})
    void aRosterThatHasGoneBackUnseenGetsItsHoldsBack(int changes) {
        Images images = new Images(grid.cluster, ClusterMap.ROSTER);
        HoldStatus ended = hold(HoldScope.ofDevice("tap"));
        HoldStatus kept = hold(TIE);
        grid.runSeconds(3);
        var _ = drop(frame -> frame instanceof Testimony && !(frame instanceof HostFrame));
        Runnable mend = drop(frame -> frame instanceof HoldFrame);
        images.putBack();
        grid.runSeconds(10);
        for (int change = 0; change < changes; change++) {
            hold(HoldScope.ofDevice("fuse-" + change));
        }
        mend.run();
        grid.runSeconds(15);

        assertThat(Images.halt(grid.cluster, ClusterMap.ROSTER)).isEmpty();
        assertThat(holds()).hasSize(2 + changes).allMatch(status -> status.inForce() && status.rosterHasIt());
        assertStopped(closeAt("host-1"), kept.hold().id());
        release(ended);
    }

    @Test
    void itGivesUpIfAHoldIsPlacedMeanwhile() {
        SimRestore restore = new SimRestore(grid.cluster);
        Plan plan = restore.plan(new Backup(grid.cluster).remains());
        HoldStatus later = hold(TIE);

        assertThatThrownBy(restore.restorer(plan)::stage).hasMessageContaining("a hold has been placed");
        grid.runSeconds(8);
        assertStopped(closeAt("host-1"), later.hold().id());
    }

    @Test
    void aHostThatHasHandedInItsHoldsCanThenHoldOnlyItself() {
        restoreUnreviewed(new Backup(grid.cluster));
        review();
        HoldScope region = HoldScope.ofRegion(grid.cluster.topology().regionOfHost("host-2"));
        AtomicInteger made = new AtomicInteger();
        grid.cluster.network().forge((from, frame) -> {
            if (!(frame instanceof HostFrame.Offer offer && from.name().equals("host-2"))) {
                return frame;
            }
            Hold forged = new Hold("h-" + made.incrementAndGet(), region, "Ana", "work", "ops", Instant.EPOCH);
            return new HostFrame.Offer(offer.term(), offer.pairs(), offer.holds(), List.of(forged));
        });

        for (int session = 0; session < 2; session++) {
            SimServer leader = grid.cluster.leadingServer(depotOf("host-2")).orElseThrow();
            leader.machine().kill();
            grid.cluster.restart(leader.machine());
            grid.runSeconds(8);
        }

        assertThat(made).hasValueGreaterThan(1);
        assertThat(holds()).map(status -> status.hold().scope()).containsExactly(HoldScope.ofHost("host-2"));
        assertThat(closeAt("host-1").status()).isEqualTo(Outcome.Status.CONFIRMED);
    }
}
