package dev.hopmail.core.log;

import dev.hopmail.core.log.LogFrame.Poll;
import dev.hopmail.core.log.LogFrame.PollAnswer;
import dev.hopmail.core.log.LogFrame.Vote;
import dev.hopmail.core.log.LogFrame.VoteRequest;

/** How a member answers candidates, in any role. It does so even as a learner, since it may not know of its promotion. */
final class Voter {
    private static final int COLD_START_MILLIS = 2_000;

    private final Replica replica;

    Voter(Replica replica) {
        this.replica = replica;
    }

    void answer(String member, Poll poll) {
        int lead = replica.leadOver(poll.lastIndex(), poll.lastTerm());
        boolean opposed = replica.role().opposes(member);
        boolean granted = !opposed
                && lead <= 0
                && !(lead == 0 && claimsColdStart())
                && !replica.founding.bars(poll.lastIndex())
                && !replica.leftAfter(new LogPosition(poll.lastIndex(), poll.lastTerm()));
        replica.network.send(
                member,
                new PollAnswer(
                        replica.term(), replica.boot, replica.verified, granted, replica.origin(), replica.tip()));
        if (granted && replica.role() instanceof Candidate candidate) {
            if (lead < 0 || replica.yieldsTo(member)) {
                candidate.giveWay();
            }
        } else if (!opposed && lead > 0 && replica.role() instanceof Follower) {
            // The leader is silent, and the member that noticed first cannot win.
            replica.become(Candidate.after(replica, 0));
        }
        if (lead > 0 && replica.role() instanceof Candidate candidate) {
            candidate.outranksPoller();
        }
    }

    /** After a cold start an odd or new group needs every vote, so the preferred member need only withhold its own. */
    private boolean claimsColdStart() {
        return !replica.verified
                && replica.rank(replica.self) == 0
                && (replica.term() == 0 || replica.now() < COLD_START_MILLIS)
                && replica.role() instanceof Candidate candidate
                && candidate.obstacle().isEmpty();
    }

    /** A request of the current term. */
    void vote(String member, VoteRequest request) {
        long votedFor = replica.log.ballot().votedForBoot();
        if ((votedFor != 0 && votedFor != request.candidateBoot())
                || replica.leadOver(request.lastIndex(), request.lastTerm()) > 0
                || replica.founding.bars(request.lastIndex())
                || replica.leftAfter(new LogPosition(request.lastIndex(), request.lastTerm()))
                || replica.role().leader() != null) {
            return;
        }
        Vote vote = new Vote(
                request.term(),
                request.candidateBoot(),
                replica.boot,
                replica.verified,
                request.voterBoot() == replica.boot,
                replica.origin(),
                replica.tip());
        if (request.lastIndex() == 0 && vote.named()) {
            replica.standing.founding();
        }
        Candidate waiting = Candidate.afterSilence(replica);
        replica.become(waiting);
        waiting.castVote(new Ballot(request.term(), request.candidateBoot()), () -> replica.network.send(member, vote));
    }
}
