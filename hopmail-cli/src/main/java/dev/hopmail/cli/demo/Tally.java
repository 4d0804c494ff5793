package dev.hopmail.cli.demo;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * One line of the ledger: what should have happened beside what did.
 *
 * @param doubled repeats, and anything that nobody sent
 */
record Tally(int sent, int acknowledged, int applied, int lost, int doubled, int reordered) {
    static final Tally NONE = new Tally(0, 0, 0, 0, 0, 0);

    /** Compares one sender's rising numbers with those that one receiver applied, in the order that it did. */
    static Tally of(List<Integer> sent, List<Integer> acknowledged, List<Integer> applied) {
        Set<Integer> due = new HashSet<>(sent);
        int doubled = 0;
        int reordered = 0;
        int highest = Integer.MIN_VALUE;
        for (int number : applied) {
            if (!due.remove(number)) {
                doubled++;
            } else if (number < highest) {
                reordered++;
            } else {
                highest = number;
            }
        }
        int lost = (int) acknowledged.stream().filter(due::contains).count();
        return new Tally(sent.size(), acknowledged.size(), applied.size(), lost, doubled, reordered);
    }

    Tally plus(Tally other) {
        return new Tally(
                sent + other.sent,
                acknowledged + other.acknowledged,
                applied + other.applied,
                lost + other.lost,
                doubled + other.doubled,
                reordered + other.reordered);
    }

    boolean balances() {
        return sent > 0 && equals(new Tally(sent, sent, sent, 0, 0, 0));
    }
}
