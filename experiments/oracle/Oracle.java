package dev.hopmail.core.depot.state;

import dev.hopmail.core.codec.In;
import dev.hopmail.core.store.Arena;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/** Gives a member's entries to a {@link Reference} too, and compares all of their state after each. */
public final class Oracle {
    private static final ClassLoader OLD = new URLClassLoader(
            Arrays.stream(System.getProperty("oracle.path").split(":")).map(Oracle::url).toArray(URL[]::new),
            ClassLoader.getPlatformClassLoader());
    private static final AtomicLong ENTRIES = new AtomicLong();

    static {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> System.out.println(ENTRIES + " entries compared")));
    }

    private final Function<Object[], Map<String, String>> reference;
    private int entries;

    @SuppressWarnings("unchecked")
    public Oracle(int group) {
        try {
            reference = (Function<Object[], Map<String, String>>) OLD.loadClass("dev.hopmail.core.depot.state.Reference")
                    .getConstructor(int.class).newInstance(group);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    private static URL url(String path) {
        try {
            return Path.of(path).toUri().toURL();
        } catch (java.io.IOException e) {
            throw new IllegalStateException(e);
        }
    }

    public void restore(byte[] chunk) {
        reference.apply(new Object[] {chunk.clone()});
    }

    public void apply(DepotMachine machine, In records, long micros) {
        byte[] bytes = Arrays.copyOfRange(records.array(), records.position(), records.position() + records.remaining());
        Map<String, String> expected = reference.apply(new Object[] {machine.rules.format, micros, bytes.clone()});
        machine.apply(new In(bytes), micros);
        // Nothing may still refer to the entry.
        Arrays.fill(bytes, (byte) 0x55);
        DepotState state = machine.rules.state;
        if (++entries % 16 == 0) {
            moveEveryBlock(state);
        }
        state.checkTotals();
        Map<String, String> actual = Describe.all(state);
        expected.forEach((name, text) -> {
            if (!text.equals(actual.get(name))) {
                throw new IllegalStateException("the oracle differs on " + name + "\n" + text + "\n" + actual.get(name));
            }
        });
        if (actual.size() != expected.size()) {
            throw new IllegalStateException("the oracle has other agents");
        }
        ENTRIES.incrementAndGet();
    }

    /** The simulator's depots are too small to be compacted, so this fills their pages and leaves sparser ones to empty. */
    private static void moveEveryBlock(DepotState state) {
        Arena arena = state.totals.mail.arena;
        int[][] blocks = new int[5][];
        for (int units = 1; units < blocks.length; units++) {
            int bytes = units * Arena.UNIT_BYTES;
            blocks[units] = new int[2 * 1024 / units];
            Arrays.setAll(blocks[units], _ -> arena.copyOf(new byte[bytes], 0, bytes));
            for (int i = 0; i < blocks[units].length; i++) {
                if (i < blocks[units].length / 2 || i % 2 == 0) {
                    arena.free(blocks[units][i], bytes);
                    blocks[units][i] = Arena.NONE;
                }
            }
        }
        arena.beginCompacting();
        state.agents().forEach(Resident::move);
        for (int units = 1; units < blocks.length; units++) {
            for (int block : blocks[units]) {
                if (block != Arena.NONE) {
                    arena.free(block, units * Arena.UNIT_BYTES);
                }
            }
        }
        if (arena.compacting()) {
            throw new IllegalStateException("a block was not moved");
        }
    }
}
