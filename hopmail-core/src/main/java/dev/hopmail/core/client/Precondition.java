package dev.hopmail.core.client;

/**
 * Ties an order to the count of orders that its giver last saw. A gateway needs it, since it may read a request long after
 * the caller has given up, and a count that it learnt itself would then renew that order.
 *
 * @param token the same for every copy of the order, so that a copy gets the first answer
 */
public record Precondition(long era, long after, long token) {
    /** Another order came first. This one was not obeyed now, and never will be. */
    public static final class Failed extends RuntimeException {
        private static final long serialVersionUID = 1;

        private final boolean mayHaveActed;

        /** {@code mayHaveActed} if so much has followed that the fate of an earlier copy is forgotten. */
        Failed(boolean mayHaveActed) {
            super(
                    mayHaveActed
                            ? "a restore or many other orders have come first, so this one can no longer take effect,"
                                    + " and it is not known whether an earlier copy of it did"
                            : "another order came first, so this one has taken no effect, and never will",
                    null,
                    false,
                    false);
            this.mayHaveActed = mayHaveActed;
        }

        public boolean mayHaveActed() {
            return mayHaveActed;
        }
    }
}
