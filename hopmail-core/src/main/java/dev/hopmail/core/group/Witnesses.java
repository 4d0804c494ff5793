package dev.hopmail.core.group;

import dev.hopmail.core.log.Landmark;
import dev.hopmail.core.log.ReplicatedLog;
import dev.hopmail.core.log.Testimony;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Compares the log with what hosts and other servers remember of it, which shows a rollback that no member can see.
 *
 * <p>A leader that lacks a commit has lost it or has been deposed, so it stops serving at once. It then appends a halt,
 * which settles the matter, since a deposed leader's entry never commits.
 */
final class Witnesses {
    private static final int FRESH_WITNESSES = 24;

    private record Witness(Identity identity, int group) {}

    private final GroupContext<?> context;
    private final Service<?> service;
    private final ReplicatedLog log;
    private final Map<Witness, Testimony> unjudged = new LinkedHashMap<>();

    Witnesses(GroupContext<?> context, Service<?> service, ReplicatedLog log) {
        this.context = context;
        this.service = service;
        this.log = log;
    }

    /** False if this member leads, and must stop serving. A follower keeps each witness's last word for when it is elected. */
    boolean hear(Link link, Testimony testimony) {
        Witness witness = new Witness(link.peer(), isServer(link.peer()) ? link.peerGroup() : Link.SUPERVISOR);
        if (!context.leading() || !bearsOut(witness, testimony)) {
            // Kept then too, since the halt may be lost with this member's term.
            unjudged.put(witness, testimony);
            return !context.leading();
        }
        Landmark latest = log.landmark();
        if (!latest.equals(testimony.seen()) && isDue(witness)) {
            link.send(new GroupFrame.Remember(latest, testimony.seen().id()), Frame.LEISURE_NANOS);
        }
        return true;
    }

    /** Every other group is a witness each second, and its server writes each landmark down. A few dozen fresh ones will do. */
    private boolean isDue(Witness witness) {
        int groups = context.topology().map().groups().size();
        return !isServer(witness.identity())
                || groups <= FRESH_WITNESSES
                || context.env().random().nextInt(groups) < FRESH_WITNESSES;
    }

    /** Whether a new leader may serve. */
    boolean allowLeading() {
        boolean allowed = !log.halting()
                && unjudged.entrySet().stream().allMatch(each -> bearsOut(each.getKey(), each.getValue()));
        if (allowed) {
            unjudged.clear();
        }
        return allowed;
    }

    private static boolean isServer(Identity identity) {
        return identity.role() == Identity.Role.SERVER;
    }

    /** Servers are believed without a seal, since a group whose disks were all emptied has lost its key too. */
    private boolean bearsOut(Witness witness, Testimony testimony) {
        String name = witness.identity().name();
        boolean server = isServer(witness.identity());
        Landmark seen = testimony.seen();
        if (log.lacks(seen) && (server || log.sealed(seen))) {
            log.halt("%s saw it commit entry %d in term %d, which it has lost"
                    .formatted(name, seen.position().index(), seen.position().term()));
        } else if (server && testimony.taken() > service.issuedTo(witness.group())) {
            log.halt("%s has its parcel %d, which it has lost".formatted(name, testimony.taken()));
        }
        return !log.halting();
    }
}
