package dev.hopmail.core.log;

import java.util.List;

/**
 * The members that a group should have, the likeliest leader first, as of that version of the cluster map.
 *
 * @param moving whether some server waits to leave the group. The log then records the version even if its members are
 *     already these, or a leader with an older map could carry out a move that was cancelled.
 * @param awaitsFirst whether a leader that is to leave stays a while for the first member, since the others have no room for it
 */
public record MembershipGoal(List<String> members, long version, boolean moving, boolean awaitsFirst, SiteRule sites) {
    public MembershipGoal(List<String> members, long version, boolean moving) {
        this(members, version, moving, false, SiteRule.NONE);
    }
}
