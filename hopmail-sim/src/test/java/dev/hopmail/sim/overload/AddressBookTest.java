package dev.hopmail.sim.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.call.Counter;
import dev.hopmail.core.node.Tuning;
import dev.hopmail.core.route.RouteFrame;
import dev.hopmail.sim.cluster.SimCluster;
import dev.hopmail.sim.cluster.SimServer;
import dev.hopmail.sim.world.Capacity;
import dev.hopmail.sim.world.World;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Mail to agents that stay put, and that any one depot seldom writes to. */
final class AddressBookTest {
    private static final int DEPOTS = 6;

    private static Fleet fleet(int depots, int addressDepots, Consumer<SimCluster> beforeStart) {
        Tuning tuning = Tuning.DEFAULT.withRouting(addressDepots, 0, 0);
        return new Fleet(
                depots, 1 + depots / 4, depots, 1, Capacity.UNLIMITED, SimServer.AMPLE_MEMORY, tuning, beforeStart);
    }

    private static Fleet started(int addressDepots, long hopNanos, Consumer<SimCluster> beforeStart) {
        Fleet fleet = fleet(DEPOTS, addressDepots, beforeStart);
        Team senders = fleet.team("from", 5 * DEPOTS, fleet.hosts).rate(0, 300).rate(4, 0);
        senders.receivers = fleet.team("to", 1_200, fleet.hosts).rate(4, 0);
        senders.receivers.hopNanos = hopNanos;
        fleet.start();
        return fleet;
    }

    private static long detours(Fleet fleet) {
        return fleet.count(Counter.HOME_LOOKUPS) + fleet.count(Counter.POINTERS_FOLLOWED);
    }

    private static double detoursForEachMessage(Fleet fleet, int from, int to) {
        fleet.runTo(from);
        long detours = detours(fleet);
        long applied = fleet.traffic.applied();
        fleet.runTo(to);
        return (double) (detours(fleet) - detours) / (fleet.traffic.applied() - applied);
    }

    @Test
    void firstLettersGoStraightToTheirReceivers() {
        Fleet fleet = started(DEPOTS, 0, _ -> {});

        assertThat(detoursForEachMessage(fleet, 2, 4)).isZero();
        assertThat(fleet.count(Counter.ADDRESS_PAGES)).isEqualTo(DEPOTS * (DEPOTS - 1));
    }

    /** A hop brings lanes to a depot that has no hints of their senders. */
    @Test
    void sweepsGoByTheAddressBook() {
        Fleet fleet = fleet(DEPOTS, DEPOTS, _ -> {});
        Team meters = fleet.team("meter", 1_200, fleet.hosts).rate(0, 200).rate(3, 0);
        meters.receivers = fleet.team("roam", 60, fleet.hosts).rate(0, 30).rate(4, 0);
        meters.receivers.receivers = fleet.team("other", 600, fleet.hosts);
        meters.receivers.hopNanos = 3 * World.SECOND;
        fleet.start();
        fleet.runTo(36);
        assertThat(fleet.count(Counter.LANES_FORGOTTEN)).isGreaterThan(400);
        assertThat(fleet.count(Counter.SWEEP_LOOKUPS)).isZero();
    }

    @Test
    void fewDepotsKeepNoAddressBooks() {
        Fleet fleet = started(DEPOTS + 1, 0, _ -> {});

        assertThat(detoursForEachMessage(fleet, 2, 4)).isGreaterThan(0.6);
        assertThat(fleet.count(Counter.ADDRESS_PAGES)).isZero();
    }

    @Test
    void anOutdatedAddressBookCostsOnlyDetours() {
        Fleet fleet = started(DEPOTS, 2 * World.SECOND, _ -> {});
        fleet.cluster.network().tap((_, _, frame, _) -> !(frame instanceof RouteFrame.Bulletin));

        new FlowChecks(fleet).drainsBy(8).nothingFails();
        assertThat(fleet.count(Counter.POINTERS_FOLLOWED)).isGreaterThan(100);
    }

    /** The pages that are fetched in 70 s of mail to agents whose hops no bulletin tells of. One for each of six pairs fills all books. */
    private static long pagesAmidHops(int receivers, int perSecond) {
        Fleet fleet = fleet(3, 3, _ -> {});
        Team senders = fleet.team("from", 3, fleet.hosts).rate(0, perSecond).rate(70, 0);
        senders.receivers = fleet.team("to", receivers, fleet.hosts).rate(70, 0);
        senders.receivers.hopNanos = 5 * World.SECOND;
        fleet.start();
        fleet.cluster.network().tap((_, _, frame, _) -> !(frame instanceof RouteFrame.Bulletin));
        fleet.runTo(70);
        return fleet.count(Counter.ADDRESS_PAGES);
    }

    @Test
    void aFewDetoursDoNotHaveADepotReadAgain() {
        assertThat(pagesAmidHops(15, 2)).isEqualTo(6);
    }

    @Test
    void manyDo() {
        assertThat(pagesAmidHops(60, 30)).isGreaterThan(6);
    }

    /** The grid's depots and its share of mail to assets, with a fiftieth of its agents. It prints the journal's figures. */
    @Test
    @EnabledIfSystemProperty(named = "mesh.depots", matches = "\\d+")
    void amongManyDepotsFewLettersTakeADetour() {
        int depots = Integer.getInteger("mesh.depots");
        double[] shares = new double[2];
        for (int addresses = 0; addresses < 2; addresses++) {
            Fleet fleet = fleet(depots, addresses, _ -> {});
            Team roamers = fleet.team("roam", 57 * depots, fleet.hosts)
                    .rate(0, 94 * depots)
                    .rate(44, 0);
            roamers.hopNanos = 30 * World.SECOND;
            Team probers =
                    fleet.team("probe", depots, fleet.hosts).rate(0, 6 * depots).rate(44, 0);
            probers.receivers = fleet.team("asset", 228 * depots, fleet.hosts);
            fleet.start(20 * World.SECOND);
            shares[addresses] = detoursForEachMessage(fleet, 40, 44);
            System.out.printf("addresses %d: %.4f detours a message%n", addresses, shares[addresses]);
        }
        assertThat(shares[1]).isLessThan(shares[0] / 2);
    }
}
