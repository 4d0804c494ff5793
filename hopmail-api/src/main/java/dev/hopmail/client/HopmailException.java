package dev.hopmail.client;

/** A call that the cluster refused or did not answer. */
public sealed class HopmailException extends RuntimeException permits FeedBreak, SendException {
    private static final long serialVersionUID = 1;

    private final Problem problem;

    public HopmailException(Problem problem, String detail) {
        super(detail);
        this.problem = problem;
    }

    public Problem problem() {
        return problem;
    }
}
