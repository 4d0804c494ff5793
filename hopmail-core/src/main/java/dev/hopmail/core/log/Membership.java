package dev.hopmail.core.log;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Who is in a group, and how that changes: newcomers learn the log, and then all voters change in one step. So a group never
 * has a size or a placement between the old and the new. A leader takes a step only when its own last roll is committed.
 */
record Membership(List<String> voters, List<String> learners, List<String> former) {
    static Membership of(MembershipEntry roll) {
        return new Membership(roll.voters(), roll.learners(), roll.halfMoved() ? roll.voters() : roll.former());
    }

    /** All whose votes count. */
    Stream<String> electors() {
        return Stream.concat(former.stream(), voters.stream());
    }

    /** This membership once its change of voters has committed. */
    Membership completed() {
        return new Membership(voters, learners, List.of());
    }

    /**
     * The next membership on the way to the aim, or this one if no step is safe yet.
     *
     * @param caughtUp whether a present member is verified, answering and close behind the leader
     * @param outrun whether a newcomer has its copy, but comes no closer. It may join a majority that can commit without it, if that leaves the group no weaker
     * @param present whether a voter has been heard lately, so that a pause or a restart does not pass for its loss
     */
    Membership stepToward(
            List<String> aim, Predicate<String> caughtUp, Predicate<String> outrun, Predicate<String> present) {
        if (learners.isEmpty() && voters.size() == aim.size() && voters.containsAll(aim)) {
            return this;
        }
        List<String> newcomers =
                aim.stream().filter(member -> !voters.contains(member)).toList();
        if (!newcomers.equals(learners)) {
            return new Membership(voters, newcomers, former);
        }
        long spare = spare(aim, caughtUp);
        boolean ready = spare >= 0
                && learners.stream().allMatch(spare >= spare(voters, present) ? caughtUp.or(outrun) : caughtUp);
        return ready ? new Membership(aim, List.of(), voters) : this;
    }

    /** How many of those could fail before commits had to wait for one that is behind. */
    private static long spare(List<String> members, Predicate<String> caughtUp) {
        return members.stream().filter(caughtUp).count() - (members.size() / 2 + 1);
    }
}
