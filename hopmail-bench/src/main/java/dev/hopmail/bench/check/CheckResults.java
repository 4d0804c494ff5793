package dev.hopmail.bench.check;

import dev.hopmail.bench.workload.Units;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** The checker's findings. Those of threads and of machines add up, histogram by histogram. Not thread-safe. */
public final class CheckResults {
    /** Of each kind, so that a flood of one hides no other. */
    private static final int EXAMPLES = 4;

    /** A tally on the wire. */
    public record Packed(List<Cell> cells, Map<BenchViolation, List<String>> examples) {}

    /** One index of one figure. */
    public record Cell(Figure figure, int index, long sum, byte @Nullable [] histogram) {}

    private static final class Slot {
        long sum;

        @Nullable
        Histogram histogram;
    }

    private final Map<Figure, Map<Integer, Slot>> slots = new EnumMap<>(Figure.class);
    private final Map<BenchViolation, List<String>> examples = new EnumMap<>(BenchViolation.class);

    private Slot slot(Figure figure, int index) {
        return slotsOf(figure).computeIfAbsent(index, _ -> new Slot());
    }

    private Map<Integer, Slot> slotsOf(Figure figure) {
        return slots.computeIfAbsent(figure, _ -> new HashMap<>());
    }

    /** Those in use, in order. */
    IntStream indexes(Figure figure) {
        return slotsOf(figure).keySet().stream().mapToInt(Integer::intValue).sorted();
    }

    void add(Figure figure, int index, long amount) {
        slot(figure, index).sum += amount;
    }

    void time(Figure figure, int index, long micros) {
        // Clocks on two machines can disagree by more than a latency.
        histogram(figure, index).recordValue(Math.clamp(micros, 0, Histograms.NEVER));
    }

    public long sum(Figure figure, int index) {
        return slot(figure, index).sum;
    }

    public Histogram histogram(Figure figure, int index) {
        Slot slot = slot(figure, index);
        if (slot.histogram == null) {
            // There can be thousands of seconds or districts, in each thread.
            slot.histogram = figure == Figure.SECOND_LATENCY || figure == Figure.DISTRICT_LATENCY
                    ? new Histogram(2)
                    : Histograms.empty();
        }
        return slot.histogram;
    }

    public void violation(BenchViolation violation, Supplier<String> example) {
        keep(violation, example);
        add(Figure.VIOLATIONS, violation.ordinal(), 1);
    }

    private void keep(BenchViolation violation, Supplier<String> example) {
        List<String> kept = examples.computeIfAbsent(violation, _ -> new ArrayList<>());
        if (kept.size() < EXAMPLES) {
            kept.add(example.get());
        }
    }

    public long count(BenchViolation violation) {
        return sum(Figure.VIOLATIONS, violation.ordinal());
    }

    public List<String> examples() {
        return examples.entrySet().stream()
                .flatMap(kind -> kind.getValue().stream().map(example -> Units.word(kind.getKey()) + ": " + example))
                .toList();
    }

    public Packed pack() {
        List<Cell> cells = new ArrayList<>();
        slots.forEach((figure, byIndex) -> byIndex.forEach((index, slot) -> cells.add(
                new Cell(figure, index, slot.sum, slot.histogram == null ? null : Histograms.encode(slot.histogram)))));
        return new Packed(cells, examples);
    }

    public void merge(Packed other) {
        for (Cell cell : other.cells()) {
            add(cell.figure(), cell.index(), cell.sum());
            if (cell.histogram() != null) {
                histogram(cell.figure(), cell.index()).add(Histograms.decode(cell.histogram()));
            }
        }
        other.examples().forEach((violation, list) -> list.forEach(example -> keep(violation, () -> example)));
    }
}
