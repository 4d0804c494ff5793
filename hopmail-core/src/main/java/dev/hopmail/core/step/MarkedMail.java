package dev.hopmail.core.step;

import dev.hopmail.api.Payload;
import org.jspecify.annotations.Nullable;

/**
 * A question or its answer, as it travels between agents. It is ordinary mail with a mark in front of its kind, which only
 * hosts look at.
 *
 * <pre>kind = "@", role, " ", id, " ", the kind of the payload</pre>
 */
public record MarkedMail(Role role, String id, Payload payload) {
    private static final int MOST_ID_CHARS = 48;
    private static final Role[] ROLES = Role.values();

    public enum Role {
        QUESTION("@ask "),
        ANSWER("@answer "),
        /** Its payload is the reason. */
        REJECTION("@rejected "),
        /** Plain mail whose own kind looks like a mark. */
        PLAIN("@plain ");

        private final String prefix;

        Role(String prefix) {
            this.prefix = prefix;
        }
    }

    /** Null unless it has a mark. */
    public static @Nullable MarkedMail of(Payload sent) {
        String kind = sent.kind();
        if (kind.isEmpty() || kind.charAt(0) != '@') {
            return null;
        }
        for (Role role : ROLES) {
            int end = kind.startsWith(role.prefix) ? kind.indexOf(' ', role.prefix.length()) : -1;
            String id = end < 0 ? "" : kind.substring(role.prefix.length(), end);
            if (isId(id)) {
                return new MarkedMail(role, id, new Payload(kind.substring(end + 1), sent.bytes()));
            }
        }
        return null;
    }

    /** What its sender gave. */
    public static Payload unmarked(Payload sent) {
        MarkedMail marked = of(sent);
        return marked == null ? sent : marked.payload;
    }

    /** For plain mail. An agent may pass on what a client gave it, and that must never pass for an answer. */
    public static Payload escaped(Payload plain) {
        return of(plain) == null ? plain : new MarkedMail(Role.PLAIN, "0", plain).encode();
    }

    public static boolean isId(String text) {
        for (int i = 0; i < text.length(); i++) {
            char each = text.charAt(i);
            if ((each < '0' || each > '9') && (each < 'a' || each > 'f') && each != '.' && each != '-') {
                return false;
            }
        }
        return !text.isEmpty() && text.length() <= MOST_ID_CHARS;
    }

    /** Whether it is for a wait, and not for {@code onMessage}. */
    public boolean endsWait() {
        return role == Role.ANSWER || role == Role.REJECTION;
    }

    public Payload encode() {
        return new Payload(role.prefix + id + " " + payload.kind(), payload.bytes());
    }
}
