package dev.hopmail.bench.workload;

import java.util.List;

/** Values in rising order, each with its share of the draws. */
public record Mix(List<Part> parts) {
    /** One value. */
    public record Part(long value, Real share) {}

    /** The value for a uniform draw from 0 to 1. */
    public long at(double draw) {
        double left = draw;
        for (int i = 0; i < parts.size() - 1; i++) {
            left -= parts.get(i).share().value();
            if (left < 0) {
                return parts.get(i).value();
            }
        }
        return largest();
    }

    public long largest() {
        return parts.getLast().value();
    }

    public double mean() {
        return parts.stream()
                .mapToDouble(part -> part.value() * part.share().value())
                .sum();
    }
}
