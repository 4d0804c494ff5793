package dev.hopmail.core.log;

import java.util.List;

/**
 * One member's account of its log.
 *
 * @param leader empty if it knows of none
 * @param waitingFor why the group cannot commit, naming the members, or empty
 */
public record LogStatus(
        long term,
        String leader,
        boolean verified,
        List<String> voters,
        List<String> learners,
        long lastIndex,
        long appliedIndex,
        String waitingFor) {}
