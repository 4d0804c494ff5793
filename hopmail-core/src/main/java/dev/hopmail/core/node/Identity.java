package dev.hopmail.core.node;

import dev.hopmail.api.Limits;

/** Who a peer has proved to be. */
public record Identity(Role role, String name) {
    /** A client's role includes those before it. */
    public enum Role {
        SERVER,
        HOST,
        READ,
        SEND,
        ADMIN;

        // For the names and numbers around a payload.
        private static final int SLACK_BYTES = 64 << 10;

        /** The most items in all lists of one frame. A client's longest are a fleet's hosts, in a map. */
        public int mostFrameItems() {
            return this == SERVER ? Integer.MAX_VALUE : 1 << 17;
        }

        /** The largest frame that a peer in this role has any reason to send. */
        public int mostFrameBytes() {
            return switch (this) {
                case SERVER -> Frame.MAX_BYTES;
                case HOST -> Limits.TURN_BYTES + SLACK_BYTES;
                // A reader too, so that one that tries to send is told why it may not.
                case READ, SEND, ADMIN -> Limits.MESSAGE_BYTES + SLACK_BYTES;
            };
        }
    }

    /** Whether this is a client with at least that role. */
    public boolean may(Role needed) {
        return role.compareTo(Role.READ) >= 0 && role.compareTo(needed) >= 0;
    }

    /** Why it is refused something that needs that role. */
    public String lacks(Role needed) {
        return name + " has the role " + role + ", and this needs " + needed;
    }

    /** A client sends under its own name, or under that name, a slash and anything. */
    public boolean owns(String sender) {
        return sender.equals(name) || sender.startsWith(name + "/");
    }
}
