package dev.hopmail.core.node;

import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Collectors;

/** One kind of thing that a caller may do. None includes another, except that each includes {@link #STATUS}. */
public enum Right {
    /** The cluster's map and health, and its lists of hosts, devices, holds, bundles and grants. */
    STATUS,
    READ,
    SEND,
    OPERATE,
    HOLD,
    APPROVE,
    DEPLOY,
    ADMINISTER,
    /** Backups and restores, which read and replace the grants too. So only the admin role has it. */
    RECOVER,
    /** What hosts ask for themselves. No client has it. */
    SERVE,
    /** An agent's type has it, and no caller. */
    COMMAND;

    public String word() {
        return name().toLowerCase(Locale.ROOT);
    }

    public boolean grantable() {
        return this != RECOVER && this != SERVE;
    }

    /** The least role that has it without a grant. */
    public Identity.Role leastRole() {
        return switch (this) {
            case STATUS, READ -> Identity.Role.READ;
            case SEND -> Identity.Role.SEND;
            case OPERATE, HOLD, APPROVE, DEPLOY, ADMINISTER, RECOVER -> Identity.Role.ADMIN;
            case SERVE, COMMAND -> Identity.Role.HOST;
        };
    }

    /** Throws {@link IllegalArgumentException} unless it is the word for a right that can be granted. */
    public static Right named(String word) {
        return Arrays.stream(values())
                .filter(right -> right.grantable() && right.word().equals(word))
                .findAny()
                .orElseThrow(() -> new IllegalArgumentException("no right is called \"" + word + "\"; the rights are "
                        + Arrays.stream(values())
                                .filter(Right::grantable)
                                .map(Right::word)
                                .collect(Collectors.joining(", "))));
    }
}
