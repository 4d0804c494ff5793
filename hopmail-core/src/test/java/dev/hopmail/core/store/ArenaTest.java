package dev.hopmail.core.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ArenaTest {
    private record Block(int address, byte[] expected) {}

    private final Random random = new Random(1);
    private final Arena arena = new Arena();
    private final List<Block> blocks = new ArrayList<>();

    private void add(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        blocks.add(new Block(arena.copyOf(bytes, 0, length), bytes));
    }

    private void freeAny() {
        Collections.swap(blocks, random.nextInt(blocks.size()), blocks.size() - 1);
        Block block = blocks.removeLast();
        int from = Arena.offset(block.address());
        assertThat(Arrays.copyOfRange(arena.array(block.address()), from, from + block.expected().length))
                .isEqualTo(block.expected());
        arena.free(block.address(), block.expected().length);
    }

    @Test
    void blocksOfAnySizeNeverOverlap() {
        for (int step = 0; step < 30_000; step++) {
            if (blocks.isEmpty() || random.nextInt(100) < (step / 5_000 % 2 == 0 ? 70 : 35)) {
                add(1 + random.nextInt(1 << random.nextInt(15)));
            } else {
                freeAny();
            }
        }
        while (!blocks.isEmpty()) {
            freeAny();
        }
        assertThat(List.of(arena.usedBytes(), arena.wastedBytes())).containsOnly(0L);
    }

    @Test
    void scatteredBlocksCountAsWasteUntilTheyAreCompacted() {
        for (int i = 0; i < 20_000; i++) {
            add(1_000);
        }
        assertThat(arena.fragmented()).isFalse();
        while (blocks.size() > 2_000) {
            freeAny();
        }
        assertThat(arena.wastedBytes()).isGreaterThan(14 << 20);
        assertThat(arena.fragmented()).isTrue();

        long waste = arena.wastedBytes();
        arena.beginCompacting();
        blocks.replaceAll(block -> {
            assertThat(arena.wastedBytes()).isLessThanOrEqualTo(waste);
            return new Block(arena.move(block.address(), block.expected().length), block.expected());
        });
        assertThat(List.of(arena.compacting(), arena.fragmented())).containsOnly(false);
        assertThat(arena.wastedBytes()).isZero();
        while (!blocks.isEmpty()) {
            freeAny();
        }
    }

    @Test
    void aBlockThatIsFreedTwiceStopsTheProcess() {
        for (int length : new int[] {100, Arena.MOST_SMALL_BYTES + 1}) {
            int address = arena.allocate(length);
            arena.free(address, length);
            assertThatIllegalStateException().isThrownBy(() -> arena.free(address, length));
        }
    }
}
