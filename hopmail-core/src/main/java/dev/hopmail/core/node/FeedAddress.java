package dev.hopmail.core.node;

/** The receiver of the letters that take an agent's history to its home. No agent can have such a name, or send to one. */
public final class FeedAddress {
    private static final String PREFIX = "@history/";

    private FeedAddress() {}

    public static String of(String agent) {
        return PREFIX + agent;
    }

    public static boolean is(String receiver) {
        return receiver.startsWith(PREFIX);
    }

    /** The agent whose address that is, or else the name itself. */
    public static String agentOf(String receiver) {
        return is(receiver) ? receiver.substring(PREFIX.length()) : receiver;
    }
}
