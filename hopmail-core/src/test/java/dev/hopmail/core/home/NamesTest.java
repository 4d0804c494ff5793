package dev.hopmail.core.home;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.hopmail.client.Location;
import dev.hopmail.core.node.SpillDamage;
import dev.hopmail.core.node.SpillDisk;
import dev.hopmail.core.route.LastLane;
import dev.hopmail.core.store.MemorySpill;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NamesTest {
    private static final int COUNT = 50_000;

    private final MemorySpill spill = new MemorySpill();
    private final Names names = new Names(spill.disk(new SpillDisk.Sizes(0, 1, 32 << 10, 64 << 10)));

    private static HomeItem.Name name(int number, boolean retired) {
        return new HomeItem.Name(
                "incident-" + number,
                new Location("host-1", 4, 1),
                "dispatcher",
                number,
                retired ? List.of() : null,
                0);
    }

    private static HomeItem.Denied denial(int number) {
        return new HomeItem.Denied("never", "dispatcher", number);
    }

    private void retire(int from, int to) {
        for (int number = from; number < to; number++) {
            names.put(name(number, false));
            names.put(name(number, true));
            names.tidy();
        }
    }

    private void expectRetired(int count) {
        IntStream.range(0, count)
                .forEach(n -> assertThat(names.get("incident-" + n)).isEqualTo(name(n, true)));
        assertThat(names.size()).isEqualTo(count);
    }

    @Test
    void aRetiredNameTakesAFewBytesOfHeapAndANewOneSeldomCostsARead() {
        retire(0, COUNT);
        expectRetired(COUNT);
        assertThat(names.footprint()).isLessThan(12L * COUNT);
        assertThat(spill.usedBytes()).isLessThan(80L * COUNT);

        long reads = spill.reads();
        assertThat(IntStream.range(COUNT, 2 * COUNT)).noneMatch(n -> names.isTaken("incident-" + n));
        assertThat(spill.reads() - reads).isLessThan(COUNT / 100);
    }

    @Test
    void namesThatAFullDiskRefusesStayInTheHeapAndAreCountedUntilItHasRoom() {
        retire(0, 5_000);
        spill.full(true);
        retire(5_000, 10_000);
        expectRetired(10_000);
        assertThat(names.footprint()).isGreaterThan(5_000L * 36);

        spill.full(false);
        retire(10_000, 15_000);
        expectRetired(15_000);
        assertThat(names.footprint()).isLessThan(15_000L * 12);
    }

    private HomeItem.Name retireCollector() {
        HomeItem.Name collector = name(-1, false)
                .retiredWith(IntStream.range(0, 4_096)
                        .mapToObj(n -> new LastLane("meter-" + n, "incident--1", 1, n, null))
                        .toList());
        names.put(collector);
        return collector;
    }

    @Test
    void aCallToARetiredAgentDoesNotDecodeAllItsLanes() {
        String agent = retireCollector().agent();
        assertThat(names.isTaken(agent)).isTrue();

        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        var _ = names.get(agent);
        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(20_000);
    }

    @Test
    void eachOfManyLanesCostsAboutOneReadAndASnapshotHasThemAll() {
        HomeItem.Name collector = retireCollector();
        retire(0, 5_000);
        HomeItem.Name found = Objects.requireNonNull(names.get(collector.agent()));

        long reads = spill.reads();
        assertThat(collector.lastLanes())
                .allSatisfy(lane ->
                        assertThat(names.lastLanes(found, lane.sender())).containsExactly(lane));
        assertThat(spill.reads() - reads).isLessThan(5_000);
        assertThat(names.lastLanes(found, "stranger")).isEmpty();
        assertThat(names.snapshot(List.of())).toIterable().contains(collector);
    }

    @Test
    void damageNeverFreesAName() {
        retire(0, COUNT);
        spill.damage(new Random(1), 8 << 10);
        int unreadable = 0;
        for (int number = 0; number < COUNT; number++) {
            try {
                assertThat(names.get("incident-" + number)).isEqualTo(name(number, true));
            } catch (SpillDamage _) {
                unreadable++;
            }
        }
        assertThat(unreadable).isBetween(1, COUNT - 1);
    }

    @Test
    void aRefusalHoldsForItsOwnCreationAlone() {
        IntStream.range(0, 5_000).forEach(n -> names.deny(denial(n / 2 * 2)));

        assertThat(IntStream.range(0, 5_000)).allMatch(n -> names.isDenied(denial(n)) == (n % 2 == 0));
        assertThat(names.isDenied(new HomeItem.Denied("never", "another", 0))).isFalse();
        assertThat(names.isTaken("never")).isFalse();
    }

    @Test
    void aSnapshotIsOfItsFirstMomentThoughEveryBucketIsRewrittenMeanwhile() {
        Set<HomeItem> expected = new HashSet<>();
        for (int number = 0; number < 6_000; number++) {
            names.put(name(number, number < 3_000));
            names.deny(denial(number));
            expected.addAll(List.of(name(number, number < 3_000), denial(number)));
        }
        List<HomeItem> written = new ArrayList<>();
        for (Iterator<HomeItem> items = names.snapshot(List.of()); items.hasNext(); written.add(items.next())) {
            retire(3_000 + written.size(), 3_001 + written.size());
        }
        assertThat(written).hasSameSizeAs(expected);
        assertThat(new HashSet<>(written)).isEqualTo(expected);
    }

    @Test
    void anAbandonedSnapshotKeepsItsRunsOnlyUntilTheNext() {
        retire(0, 5_000);
        var _ = names.snapshot(List.of());
        retire(5_000, 10_000);
        long pinned = names.spilledBytes();

        names.snapshot(List.of()).forEachRemaining(_ -> {});
        assertThat(names.spilledBytes()).isLessThan(pinned * 3 / 4);
        names.clear();
        assertThat(spill.usedBytes()).isZero();
    }
}
