package dev.hopmail.bench.check;

/** The parts of a message's way from its due time to its commit, in order. */
public enum Stage {
    SENDER_HOPS("the sender hops"),
    SENDER_WAITS("the sender waits to run"),
    SENDER_COMMITS("its turn commits"),
    RECEIVER_HOPS("the receiver hops"),
    DELIVERY("delivery"),
    RECEIVER_COMMITS("the receiver's turn commits");

    private final String words;

    Stage(String words) {
        this.words = words;
    }

    public String words() {
        return words;
    }
}
