package dev.hopmail.core.node;

import dev.hopmail.api.Limits;
import dev.hopmail.core.codec.Since;
import java.util.List;
import java.util.Locale;

/**
 * Who a peer has proved to be.
 *
 * @param groups those that the company's provider names for a person
 * @param provider the fingerprint of the sign-on settings by which a person was let in, or empty for the authority's certificate
 */
public record Identity(
        Role role,
        String name,
        @Since(8) List<String> groups,
        @Since(8) String provider) {
    /** What the name of a person who has signed on begins with. */
    public static final String PERSON = "user:";

    public static final String SESSION_ENDED = "that session has been ended; sign on again with: hopmail login";

    public Identity(Role role, String name) {
        this(role, name, List.of());
    }

    public Identity(Role role, String name, List<String> groups) {
        this(role, name, groups, "");
    }

    /** From READ to ADMIN, a role includes those before it. */
    public enum Role {
        SERVER,
        HOST,
        READ,
        SEND,
        ADMIN,
        /** A client that may do only what grants allow. */
        @Since(8)
        GRANTED;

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
                case READ, SEND, ADMIN, GRANTED -> Limits.MESSAGE_BYTES + SLACK_BYTES;
            };
        }
    }

    /** The name of whoever the provider calls so. A slash would make it a sender under someone else's name. */
    public static String ofPerson(String called) {
        return PERSON + called.replace("%", "%25").replace("/", "%2F");
    }

    /** Whether they differ only in case, in that one is a person's who has signed on, or in that one lacks a mail domain. */
    public static boolean areNamesakes(String one, String other) {
        String first = called(one);
        String second = called(other);
        return first.equals(second) || first.startsWith(second + "@") || second.startsWith(first + "@");
    }

    private static String called(String name) {
        return name.substring(name.startsWith(PERSON) ? PERSON.length() : 0).toLowerCase(Locale.ROOT);
    }

    /** Throws {@link IllegalArgumentException} unless some client or person could have that name. */
    public static void checkClientName(String name) {
        if (name.startsWith(PERSON)) {
            String called = name.substring(PERSON.length()).replace("%2F", "/").replace("%25", "%");
            if (called.isBlank()) {
                throw new IllegalArgumentException("a person's name must follow " + PERSON);
            } else if (!ofPerson(called.strip()).equals(name)) {
                throw new IllegalArgumentException(
                        "nobody can have the name \"" + name + "\"; write it as " + ofPerson(called.strip()));
            }
        } else if (name.isBlank() || name.contains("/")) {
            throw new IllegalArgumentException(
                    "no client can have the name \"" + name + "\", which is blank or has a slash");
        }
    }

    /** Whether this is a client with at least that role. */
    public boolean may(Role needed) {
        return isClient() && role != Role.GRANTED && role.compareTo(needed) >= 0;
    }

    public boolean isClient() {
        return role != Role.SERVER && role != Role.HOST;
    }

    public boolean isPerson() {
        return role == Role.GRANTED && name.startsWith(PERSON);
    }

    /** Whether its role has that right, with no need of a grant. */
    public boolean has(Right right) {
        Role least = right.leastRole();
        return role == Role.SERVER || (least != Role.HOST && may(least));
    }

    public Identity inGroups(List<String> others) {
        return new Identity(role, name, others, provider);
    }

    public Identity signedOnBy(String fingerprint) {
        return new Identity(role, name, groups, fingerprint);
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
