package dev.hopmail.core.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.node.SpillDamage;
import dev.hopmail.core.node.SpillDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class SpillFileTest {
    private static final int SEGMENT_BYTES = 4 << 10;

    private final SplittableRandom random = new SplittableRandom(1);
    private final MemorySpill disk = new MemorySpill();
    private final SpillFile file = new SpillFile(disk.disk(new SpillDisk.Sizes(0, 1, 1, SEGMENT_BYTES)));

    private record Held(int run, byte[] bytes) {}

    private Held write() {
        byte[] bytes = new byte[random.nextInt(1, 600)];
        random.nextBytes(bytes);
        return new Held(file.write(bytes, 0, bytes.length), bytes);
    }

    @Test
    void aRunReadsAsWrittenForAsLongAsItHasAHolder() {
        List<Held> held = new ArrayList<>();
        for (int step = 0; step < 20_000; step++) {
            disk.full(random.nextInt(10) == 0);
            int choice = held.isEmpty() ? 0 : random.nextInt(10);
            if (choice < 4) {
                Held written = write();
                if (written.run() != SpillFile.NONE) {
                    held.add(written);
                }
            } else if (choice == 4) {
                held.add(held.get(random.nextInt(held.size())));
                file.pin(held.getLast().run());
            } else if (choice == 5) {
                file.tidy();
            } else {
                Held one = held.remove(random.nextInt(held.size()));
                assertThat(file.read(one.run())).isEqualTo(one.bytes());
                file.free(one.run());
            }
        }
        assertThat(file.holders()).isEqualTo(held.size());
        held.forEach(one -> file.free(one.run()));
        assertThat(List.of(disk.usedBytes(), file.bytes(), file.footprint())).containsOnly(0L);
    }

    @Test
    void aFewOldRunsDoNotKeepTheirSegments() {
        List<Held> all = new ArrayList<>();
        for (int i = 0; i < 5_000; i++) {
            all.add(write());
        }
        all.removeIf(one -> one.run() % 20 != 0 && file.free(one.run()));
        assertThat(disk.usedBytes()).isGreaterThan(10 * file.bytes());
        for (int tick = 0; tick < 10; tick++) {
            file.tidy();
        }
        assertThat(disk.usedBytes()).isLessThanOrEqualTo(file.bytes() * 3 / 2 + SEGMENT_BYTES);
        all.forEach(one -> assertThat(file.read(one.run())).isEqualTo(one.bytes()));
    }

    @Test
    void damageIsNeverReturned() {
        Held one = write();
        disk.damage(random, 1);
        assertThatThrownBy(() -> file.read(one.run())).isInstanceOf(SpillDamage.class);
    }
}
