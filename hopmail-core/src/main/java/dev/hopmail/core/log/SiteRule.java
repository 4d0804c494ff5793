package dev.hopmail.core.log;

import dev.hopmail.core.log.Quorum.Word;
import dev.hopmail.core.node.Failover;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * How a group of two members at each of two sites counts votes (journal/two-sites.md).
 *
 * <p>One site's pair shares a member with any three of the four. So on an operator's word that pair may elect a leader as
 * safely as a majority, whether or not the other site is really off. That leader's first roll drops the other site's voters.
 * Only the two pairs share no member with each other, which is why the word must not be given at both sites.
 *
 * @param sites by server, or empty in any other layout
 * @param failover the one that is in force, if any
 * @param lastRejoined the number of the last that has ended, which a leader notes in its rolls
 */
public record SiteRule(Map<String, String> sites, @Nullable Failover failover, long lastRejoined) {
    public static final SiteRule NONE = new SiteRule(Map.of(), null, 0);

    private static final int PAIR = 2;

    /** The voters as a failover leaves them, or null if it has nothing to change, or must not. */
    @Nullable
    Membership narrowed(MembershipEntry roll) {
        if (failover == null
                || isAtOneSite(roll.electors())
                || !permits(roll.voters(), roll.former(), roll.rejoined())) {
            return null;
        }
        List<String> voters = survivors(roll.voters());
        List<String> former = survivors(roll.former());
        return new Membership(voters, List.of(), Set.copyOf(former).equals(Set.copyOf(voters)) ? List.of() : former);
    }

    /**
     * Whether the survivors of a log with that roll have all that has committed.
     *
     * <p>A roll from before the last failover to the other site was rejoined may have been left behind by it. A roll from after
     * this failover was rejoined is beyond its word.
     */
    public boolean permits(List<String> voters, List<String> former, long rejoined) {
        return failover != null
                && rejoined >= failover.lastElsewhere()
                && rejoined < failover.number()
                && meetsEveryMajority(voters)
                && (former.isEmpty() || meetsEveryMajority(former));
    }

    private boolean meetsEveryMajority(List<String> voters) {
        return survivors(voters).size() == PAIR && voters.size() <= 2 * PAIR;
    }

    /** Those at the site that has been failed over to. */
    public List<String> survivors(List<String> servers) {
        return servers.stream()
                .filter(server -> failover != null && failover.site().equals(sites.get(server)))
                .toList();
    }

    /** The part of that aim to reach first. While one site has every vote, a move there does not wait for the other site. */
    List<String> nextAim(List<String> voters, List<String> aim) {
        List<String> places = voters.stream()
                .map(voter -> sites.getOrDefault(voter, ""))
                .distinct()
                .toList();
        if (voters.size() != PAIR || places.size() != 1) {
            return aim;
        }
        List<String> there = aim.stream()
                .filter(member -> places.getFirst().equals(sites.get(member)))
                .toList();
        return there.size() == PAIR && !voters.containsAll(there) ? there : aim;
    }

    private boolean isAtOneSite(List<String> servers) {
        return survivors(servers).size() == servers.size();
    }

    /**
     * The same words, but an unverified one counts only beside those of its site's other voters. Its disk may be from before a
     * failover, of which only they would know.
     */
    Function<String, Word> corroborated(List<String> voters, Function<String, Word> wordOf) {
        return sites.isEmpty() ? wordOf : voter -> corroborated(voter, voters, wordOf);
    }

    private Word corroborated(String voter, List<String> voters, Function<String, Word> wordOf) {
        Word own = wordOf.apply(voter);
        List<Word> others = neighbours(voter, voters).stream().map(wordOf).toList();
        if (own != Word.VERIFIED && others.contains(Word.NONE)) {
            return Word.NONE;
        }
        // Where only a pair votes, each of the two has every commit and every vote, so one sound disk will do.
        boolean backed = voters.size() == PAIR && (others.contains(Word.VERIFIED) || others.contains(Word.UNVERIFIED));
        return own == Word.FLAWED && backed ? Word.UNVERIFIED : own;
    }

    /** The other voters that are not known to be at another site. None in any other layout. */
    List<String> neighbours(String member, List<String> voters) {
        String own = sites.get(member);
        return voters.stream()
                .filter(other -> !sites.isEmpty() && !other.equals(member))
                .filter(other -> own == null || sites.getOrDefault(other, own).equals(own))
                .toList();
    }

    /** Whether that voter has exactly one neighbour among four, so that no boot of it can be verified without that one. */
    boolean isPaired(String member, List<String> voters) {
        return voters.size() == 2 * PAIR
                && voters.contains(member)
                && neighbours(member, voters).size() == 1;
    }
}
