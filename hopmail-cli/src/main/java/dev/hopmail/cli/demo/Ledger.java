package dev.hopmail.cli.demo;

import dev.hopmail.cli.Output;
import dev.hopmail.cli.Table;

/**
 * The demo's result.
 *
 * @param orders from the client; acknowledged by its receipts
 * @param notes between agents; acknowledged once the sender's outbox is empty
 * @param breaker acknowledged by the outcomes that agents heard, and applied when the breaker moved
 */
record Ledger(Tally orders, Tally notes, Tally breaker, long hops, int breakerRepeats, boolean right) {
    static Ledger of(Tally orders, Tally notes, Tally breaker, long hops, int breakerRepeats) {
        boolean right = orders.balances() && notes.balances() && breaker.balances();
        return new Ledger(orders, notes, breaker, hops, breakerRepeats, right);
    }

    void print(Output output) {
        Table table = new Table("", "sent", "acknowledged", "applied", "lost", "doubled", "reordered");
        row(table, "client to agent", orders);
        row(table, "agent to agent", notes);
        row(table, "breaker operations", breaker);
        output.line("");
        table.print(output.out());
        output.line("");
        output.line("Agents changed host " + hops + " times. The breaker recognised and ignored " + breakerRepeats
                + " repeated commands.");
        output.line(right ? "The ledger is right: everything took effect once, in order." : "THE LEDGER IS WRONG.");
    }

    private static void row(Table table, String what, Tally tally) {
        table.row(
                what,
                tally.sent(),
                tally.acknowledged(),
                tally.applied(),
                tally.lost(),
                tally.doubled(),
                tally.reordered());
    }
}
