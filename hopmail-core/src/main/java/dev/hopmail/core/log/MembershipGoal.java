package dev.hopmail.core.log;

import java.util.List;

/** The members that a group should have, the likeliest leader first, as of that version of the cluster map. */
record MembershipGoal(List<String> members, long version) {}
