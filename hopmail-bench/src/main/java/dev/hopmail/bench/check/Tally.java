package dev.hopmail.bench.check;

import dev.hopmail.bench.workload.Units;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** The checker's findings. Those of threads and of machines add up, histogram by histogram. Not thread-safe. */
public final class Tally {
    private static final int EXAMPLES = 20;

    /** A tally on the wire. */
    public record Packed(List<Cell> cells, List<String> examples) {}

    /** One index of one figure. */
    public record Cell(Figure figure, int index, long sum, byte @Nullable [] histogram) {}

    private static final class Slot {
        long sum;

        @Nullable
        Histogram histogram;
    }

    private final Map<Figure, List<Slot>> slots = new EnumMap<>(Figure.class);
    private final List<String> examples = new ArrayList<>();

    private Slot slot(Figure figure, int index) {
        List<Slot> list = slots.computeIfAbsent(figure, _ -> new ArrayList<>());
        while (list.size() <= index) {
            list.add(new Slot());
        }
        return list.get(index);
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
            // There can be thousands of seconds, in each thread.
            slot.histogram = figure == Figure.SECOND_LATENCY ? new Histogram(2) : Histograms.empty();
        }
        return slot.histogram;
    }

    public void violation(Violation violation, Supplier<String> example) {
        if (count(violation) < 3 && examples.size() < EXAMPLES) {
            examples.add(Units.word(violation) + ": " + example.get());
        }
        add(Figure.VIOLATIONS, violation.ordinal(), 1);
    }

    public long count(Violation violation) {
        return sum(Figure.VIOLATIONS, violation.ordinal());
    }

    public List<String> examples() {
        return List.copyOf(examples);
    }

    public Packed pack() {
        List<Cell> cells = new ArrayList<>();
        slots.forEach((figure, list) -> {
            for (int i = 0; i < list.size(); i++) {
                Slot slot = list.get(i);
                cells.add(new Cell(
                        figure, i, slot.sum, slot.histogram == null ? null : Histograms.encode(slot.histogram)));
            }
        });
        return new Packed(cells, examples());
    }

    public void merge(Packed other) {
        for (Cell cell : other.cells()) {
            add(cell.figure(), cell.index(), cell.sum());
            if (cell.histogram() != null) {
                histogram(cell.figure(), cell.index()).add(Histograms.decode(cell.histogram()));
            }
        }
        other.examples().stream().limit(EXAMPLES - examples.size()).forEach(examples::add);
    }
}
