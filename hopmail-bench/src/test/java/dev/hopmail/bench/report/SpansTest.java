package dev.hopmail.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.bench.check.CheckResults;
import dev.hopmail.bench.check.Figure;
import dev.hopmail.bench.check.Histograms;
import dev.hopmail.bench.check.Inquiry;
import java.util.List;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

class SpansTest {
    @Test
    void oneSlowTripInAHundredSetsTheFloorsTail() {
        Histogram trips = Histograms.empty();
        trips.recordValueWithCount(10, 99);
        trips.recordValue(500);
        Histogram floor = Spans.floor(trips);
        // Of four trips, at least one is slow 3.9% of the time, and at least two 0.06%.
        assertThat(floor.getValueAtPercentile(96)).isEqualTo(40);
        assertThat(floor.getValueAtPercentile(96.2)).isEqualTo(530);
        assertThat(floor.getValueAtPercentile(99.9)).isEqualTo(530);
        assertThat(floor.getValueAtPercentile(99.97)).isEqualTo(1_020);
    }

    @Test
    void aSmallSlowDistrictIsNamedAndOneMachineHasNoFloor() {
        Inquiry inquiry = new Inquiry(true, 0, 0, List.of(), List.of(), List.of(), List.of(4, 5, 6), List.of());
        CheckResults tally = new CheckResults();
        tally.histogram(Figure.DISTRICT_LATENCY, inquiry.indexOf(1, 0)).recordValueWithCount(10, 100_000);
        tally.histogram(Figure.DISTRICT_LATENCY, inquiry.indexOf(1, 1)).recordValueWithCount(200, 10);
        tally.histogram(Figure.DISTRICT_LATENCY, inquiry.indexOf(0, 2)).recordValue(9_000);
        BenchReport.Span span = Spans.of("all", tally, inquiry, 1);
        assertThat(span.worstDepot()).isEqualTo(5);
        assertThat(span.worstDistrict().p99()).isEqualTo(0.2);
        assertThat(span.floor().p50()).isNaN();
    }
}
