package dev.hopmail.core.store;

/** The arithmetic of linear probing, for tables that lay out their slots in their own ways. */
final class Probing {
    private Probing() {}

    /** Mixed, because names that differ only in a final number would otherwise fill one long run of slots. */
    static int hash(int hashCode) {
        return (int) ((hashCode * 0x9E3779B97F4A7C15L) >>> 32);
    }

    /** Whether a later entry of a run may move back into a removal's hole: not if that is before its own start. */
    static boolean fillsHole(int start, int slot, int hole, int mask) {
        return ((slot - start) & mask) >= ((slot - hole) & mask);
    }
}
