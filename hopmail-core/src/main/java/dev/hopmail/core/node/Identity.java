package dev.hopmail.core.node;

/** Who a peer has proved to be. */
public record Identity(Role role, String name) {
    /** A client's role includes those before it. */
    public enum Role {
        SERVER,
        HOST,
        READ,
        SEND,
        ADMIN
    }

    /** Whether this is a client with at least that role. */
    public boolean may(Role needed) {
        return role.compareTo(Role.READ) >= 0 && role.compareTo(needed) >= 0;
    }

    /** A client sends under its own name, or under that name, a slash and anything. */
    public boolean owns(String sender) {
        return sender.equals(name) || sender.startsWith(name + "/");
    }
}
