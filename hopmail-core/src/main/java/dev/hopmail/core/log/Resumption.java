package dev.hopmail.core.log;

import dev.hopmail.core.log.LogFrame.ResumeAnswer;
import dev.hopmail.core.log.LogFrame.ResumeRequest;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Verifies a boot without a commit, after a restart of the process alone ({@code models/restart.cpp}, rules 5 and 6).
 *
 * <p>Evidence shows that the disk has all that the last boot on this machine promised. It cannot show that the server
 * has not run on another machine since. Such a boot would have been verified by a roll that a majority of the others
 * hold, so enough of them are asked to look for one.
 */
final class Resumption {
    private static final int MOST_EARLIER_BOOTS = 64;

    private final Replica replica;
    private final LocalLog log;
    private final Set<String> witnesses = new HashSet<>();
    private final Set<String> verifiedWitnesses = new HashSet<>();
    private @Nullable ResumeRequest request;
    private final List<String> former;
    private final boolean rolledBack;
    private @Nullable RestartEvidence left;
    private List<Long> resumedFrom = List.of();
    private Ballot durableBallot;
    private long nextAskAt;

    Resumption(Replica replica) {
        this.replica = replica;
        this.log = replica.log;
        this.durableBallot = log.ballot();
        RestartEvidence found = replica.storage.evidence();
        this.request = found != null && replica.damage.isEmpty() && !replica.copied ? requestFor(found) : null;
        this.former = request == null
                ? List.of()
                : log.rollAt(request.evidence().index()).former();
        this.rolledBack = found != null && isAhead(found);
    }

    /** Entries of earlier terms prove nothing, since a leader may have replaced them just before the kill. */
    private boolean isAhead(RestartEvidence found) {
        return found.ballot().term() > durableBallot.term()
                || (found.term() == durableBallot.term()
                        && new LogPosition(found.index(), found.term()).after(log.end()));
    }

    /** Whether the evidence shows that the disk has gone back. */
    boolean rolledBack() {
        return rolledBack;
    }

    /** Whether the evidence shows that the disk has all that the last boot on this machine promised. */
    boolean keptItsPromises() {
        return request != null;
    }

    private @Nullable ResumeRequest requestFor(RestartEvidence found) {
        Ballot promised = found.ballot();
        boolean keptVote = durableBallot.term() > promised.term()
                || durableBallot.equals(promised)
                || (durableBallot.term() == promised.term() && promised.votedForBoot() == 0);
        if (!keptVote || !log.holds(found.index(), found.term())) {
            return null;
        }
        List<String> voters = log.rollAt(found.index()).voters();
        ResumeRequest made = new ResumeRequest(replica.term(), replica.boot, found, voters);
        return voters.contains(replica.self) && knowsOfNoOtherBoot(replica.self, made) ? made : null;
    }

    /** After a change of voters, those that are asked need not include any that hold the roll. */
    private boolean knowsOfNoOtherBoot(String member, ResumeRequest asked) {
        RestartEvidence evidence = asked.evidence();
        return log.allRollsAfter(evidence.index(), evidence.term(), roll -> {
            long named = roll.bootOf(member);
            return roll.voters().equals(asked.voters())
                    && (named == 0
                            || named == evidence.boot()
                            || named == asked.boot()
                            || evidence.earlier().contains(named));
        });
    }

    void tick() {
        if (request != null && !replica.verified && replica.now() >= nextAskAt) {
            nextAskAt = replica.now() + replica.tuning.heartbeatMillis();

            Stream.concat(request.voters().stream(), former.stream())
                    .distinct()
                    .filter(voter -> !voter.equals(replica.self))
                    .forEach(voter -> replica.network.send(voter, request));
        }
    }

    void answer(String member, ResumeRequest asked) {
        if ((replica.verified || request != null) && knowsOfNoOtherBoot(member, asked)) {
            replica.network.send(member, new ResumeAnswer(replica.term(), asked.boot(), replica.verified));
        }
    }

    void answered(String member, ResumeAnswer answer) {
        if (request == null || answer.boot() != replica.boot) {
            return;
        }
        witnesses.add(member);
        if (answer.verified()) {
            verifiedWitnesses.add(member);
        }
        // A change of voters may have come to nothing, and the former voters gone on alone.
        if (!replica.verified && heardEnoughOf(request.voters()) && heardEnoughOf(former)) {
            replica.verified = true;
            resumedFrom = bootsOf(request.evidence());
            replica.lineage.resumed(resumedFrom);
        }
    }

    private static List<Long> bootsOf(RestartEvidence evidence) {
        return Stream.concat(evidence.earlier().stream().limit(MOST_EARLIER_BOOTS), Stream.of(evidence.boot()))
                .toList();
    }

    private boolean heardEnoughOf(List<String> voters) {
        // At one of two sites, its neighbour holds every roll that has verified it. After a failover nobody else does.
        SiteRule sites = replica.aim.sites();
        if (!witnesses.containsAll(sites.neighbours(replica.self, voters))) {
            return false;
        } else if (sites.isPaired(replica.self, voters)) {
            return true;
        }
        int own = voters.contains(replica.self) ? 1 : 0;
        long verified =
                own + voters.stream().filter(verifiedWitnesses::contains).count();
        long silent = voters.size()
                - own
                - voters.stream().filter(witnesses::contains).count();
        // If this disk is old it is one of the minority that may be, so of all voters but one some are sure to know.
        return verified > voters.size() / 2 || silent <= own;
    }

    /** Its evidence is of a boot that has been superseded. */
    void abandon() {
        request = null;
        resumedFrom = List.of();
    }

    /** Its machine's memory may have gone back with its disk. */
    void dropEvidence() {
        left = null;
        replica.storage.dropEvidence();
    }

    void voted(Ballot durable) {
        durableBallot = durable;
        leaveEvidence();
    }

    /** Precedes every vote, acknowledgment and commit that rests on this disk. */
    void leaveEvidence() {
        if (replica.verified) {
            leave(promises(replica.standing.vouched() ? List.of() : resumedFrom));
        } else if (request != null) {
            // A roll may name this boot before it has resumed. But its evidence must not pass a roll that names a
            // stranger.
            leave(
                    knowsOfNoOtherBoot(replica.self, request)
                            ? promises(bootsOf(request.evidence()))
                            : request.evidence());
        }
    }

    private RestartEvidence promises(List<Long> earlierBoots) {
        long index = Math.max(log.synced(), log.snapshot().index());
        return new RestartEvidence(replica.boot, durableBallot, index, log.termAt(index), earlierBoots);
    }

    private void leave(RestartEvidence evidence) {
        if (!evidence.equals(left)) {
            left = evidence;
            replica.storage.leaveEvidence(evidence);
        }
    }
}
