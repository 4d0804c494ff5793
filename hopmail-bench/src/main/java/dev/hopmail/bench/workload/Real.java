package dev.hopmail.bench.workload;

/** A double in a form that the codec can carry. */
public record Real(long bits) {
    public static Real of(double value) {
        return new Real(Double.doubleToLongBits(value));
    }

    public double value() {
        return Double.longBitsToDouble(bits);
    }
}
