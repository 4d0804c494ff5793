package dev.hopmail.bench.check;

import java.util.List;

/** The ways in which a run can break a promise, each under the number of its check. */
public enum BenchViolation {
    LOST(1, "acknowledged messages missing from their receiver"),
    DOUBLED(1, "messages applied twice"),
    STRAY(1, "messages applied by an agent that they were not sent to"),
    DAMAGED(1, "messages with the wrong bytes"),
    STATE_DIFFERS(1, "agents whose committed state does not hold the messages of their committed turns"),
    REORDERED(2, "messages applied before an earlier one from the same sender"),
    FENCED(3, "turns or breaker commands accepted from a fenced incarnation"),
    FORKED(3, "turns missing from an agent's history, or committed in two versions"),
    NOT_ONE_COPY(3, "agents without exactly one live copy"),
    WRONG_BYTES(3, "agents with the wrong state bytes"),
    NOT_OPERATED(4, "committed breaker turns that caused no operation"),
    OPERATED_TWICE(4, "breaker turns that caused more than one operation"),
    OPERATED_WITHOUT_TURN(4, "operations that no committed turn caused"),
    OUTSTANDING(5, "messages, hops or effects outstanding after settle");

    /** The five checks, in order. */
    public static final List<String> CHECKS = List.of(
            "acknowledged means applied exactly once",
            "each sender's order is kept",
            "one live copy, fenced, with the right bytes",
            "one breaker operation for each breaker turn",
            "nothing outstanding after settle");

    private final int check;
    private final String what;

    BenchViolation(int check, String what) {
        this.check = check;
        this.what = what;
    }

    public int check() {
        return check;
    }

    public String what() {
        return what;
    }
}
