package dev.hopmail.core.log;

import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Who is in a group, and how that changes: one voter at a time, so that any majorities before and after a step overlap
 * (Raft, section 4.1). A leader takes a step only when its own last roll is committed.
 */
record Membership(List<String> voters, List<String> learners) {
    static Membership of(MembershipEntry roll) {
        return new Membership(roll.voters(), roll.learners());
    }

    /**
     * The next membership on the way to the aim, or this one if no step is safe yet. Newcomers join before anyone leaves,
     * and the leader never removes itself.
     *
     * @param caughtUp whether a present member is verified, answering and close behind the leader
     */
    Membership stepToward(List<String> aim, String leader, Predicate<String> caughtUp) {
        if (learners.isEmpty() && voters.equals(aim)) {
            return this;
        }
        List<String> newcomers =
                aim.stream().filter(member -> !voters.contains(member)).toList();
        if (!newcomers.equals(learners)) {
            return new Membership(voters, newcomers);
        }
        Stream<Membership> removals = voters.stream()
                .filter(voter -> voters.size() > aim.size() && !aim.contains(voter) && !voter.equals(leader))
                .sorted(Comparator.comparing(caughtUp::test))
                .map(voter -> new Membership(without(voters, voter), learners));
        Stream<Membership> promotions = learners.stream()
                .filter(caughtUp)
                .map(learner -> new Membership(
                        Stream.concat(voters.stream(), Stream.of(learner)).toList(), without(learners, learner)));
        return Stream.concat(removals, promotions)
                .filter(next -> next.voters.stream().filter(caughtUp).count() > next.voters.size() / 2)
                .findFirst()
                .orElse(this);
    }

    private static List<String> without(List<String> members, String leaving) {
        return members.stream().filter(member -> !member.equals(leaving)).toList();
    }
}
