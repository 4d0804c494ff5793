package dev.hopmail.core.log;

import java.util.List;
import java.util.Map;

/**
 * The log's own kind of entry: who is in the group, and which boot of each member the leader knew when it wrote it. One
 * starts each term, and one follows each restart and each change of membership. It is in force from when it is appended.
 */
public record MembershipEntry(List<String> voters, List<String> learners, Map<String, Long> boots) {
    /** A key in {@code boots} that is no member's name. Its value is the version of the newest aim that a leader has recorded. */
    static final String AIM = "";

    long aimVersion() {
        return boots.getOrDefault(AIM, 0L);
    }

    boolean names(String member, long boot) {
        Long named = boots.get(member);
        return named != null && named == boot;
    }
}
