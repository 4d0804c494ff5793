package dev.hopmail.core.log;

import dev.hopmail.core.log.LogFrame.Challenge;
import dev.hopmail.core.log.LogFrame.Succeeds;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Ends a boot's being verified once its server has run elsewhere, as when a frozen machine wakes after its server was
 * rebuilt. The later boot was verified by a roll that a majority of the others hold, so any quorum with the earlier one has
 * a member whose roll names another boot. That member does not hear it until it has either shown that it follows the named
 * boot, or has taken a new boot id and become unverified.
 */
final class Lineage {
    private final Replica replica;
    private final Map<String, Succeeds> shown = new HashMap<>();
    private final Set<Long> predecessors = new HashSet<>();
    private boolean trusted;

    Lineage(Replica replica) {
        this.replica = replica;
    }

    /** This boot has been verified without a roll, so rolls still name those before it. */
    void resumed(List<Long> lastBoots) {
        predecessors.addAll(lastBoots);
        predecessors.addAll(replica.log.bootsOf(replica.self));
    }

    /** On an operator's word it follows every boot, until a roll names it. */
    void trusted() {
        trusted = true;
    }

    boolean isTrusted() {
        return trusted;
    }

    /** Whether to hear that frame. If not, its sender is challenged, and will repeat it. */
    boolean admits(String member, LogFrame frame) {
        long boot = switch (frame) {
            // One that refuses may have the later log.
            case LogFrame.PollAnswer answer when answer.verified() && answer.granted() -> answer.boot();
            case LogFrame.Vote vote when vote.verified() -> vote.boot();
            case LogFrame.Ack ack when ack.verified() -> ack.boot();
            case LogFrame.Reject reject when reject.verified() -> reject.boot();
            default -> 0;
        };
        long named = boot == 0 ? 0 : replica.log.roll().bootOf(member);
        if (named == 0 || named == boot) {
            return true;
        }
        Succeeds claim = shown.get(member);
        if (claim != null && claim.boot() == boot && claim.named() == named) {
            return true;
        }
        replica.network.send(member, new Challenge(replica.term(), boot, named));
        return false;
    }

    void answer(String member, Challenge challenge) {
        if (challenge.boot() != replica.boot) {
            return;
        }
        if (follows(challenge.named())) {
            replica.network.send(member, new Succeeds(replica.term(), replica.boot, challenge.named()));
        } else {
            supersede();
        }
    }

    void answered(String member, Succeeds claim) {
        shown.put(member, claim);
    }

    /** Its own log may tell it, and it would otherwise stand with that log on its own word. */
    void checkRoll() {
        long named = replica.log.roll().bootOf(replica.self);
        if (named == replica.boot) {
            trusted &= replica.log.commit() < replica.log.rollIndex();
        } else if (replica.verified && named != 0 && !follows(named)) {
            supersede();
        }
    }

    private boolean follows(long named) {
        return trusted || predecessors.contains(named);
    }

    void supersede() {
        trusted = false;
        predecessors.clear();
        replica.bootAnew();
    }
}
