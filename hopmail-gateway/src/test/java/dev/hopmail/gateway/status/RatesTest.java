package dev.hopmail.gateway.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;

class RatesTest {
    private final SyntheticFleet fleet = new SyntheticFleet();

    @Test
    void addsUpEveryDepot() {
        Rates rates = Rates.between(fleet.at(100), fleet.at(102));
        assertThat(rates.perSecond())
                .containsEntry("messages_applied", 400_000.0)
                .containsEntry("hops", 6600.0);
        assertThat(rates.latency().p50Millis()).isCloseTo(10, withinPercentage(2));
        assertThat(rates.latency().p99Millis()).isCloseTo(20, withinPercentage(2));
        assertThat(rates.flows())
                .hasSize(25)
                .allSatisfy(flow -> assertThat(flow.perSecond()).isCloseTo(4 * 66, withinPercentage(0.01)));
    }

    @Test
    void latencyCoversOnlyTheTimeBetweenTheSamples() {
        Sample before = fleet.at(100);
        Sample idle = new Sample(before.nanos() + 1_000_000_000, before.topology(), before.members(), before.summary());
        assertThat(Rates.between(before, idle).latency()).isNull();
    }

    @Test
    void restartedMembersGiveNoNegativeRates() {
        Sample before = fleet.at(100);
        Sample restarted = new Sample(
                before.nanos() + 1_000_000_000, before.topology(), fleet.at(1).members(), before.summary());
        Rates rates = Rates.between(before, restarted);
        assertThat(rates.perSecond().values()).containsOnly(0.0);
        assertThat(rates.flows()).isEmpty();
    }
}
