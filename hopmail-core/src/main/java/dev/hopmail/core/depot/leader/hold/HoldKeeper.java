package dev.hopmail.core.depot.leader.hold;

import dev.hopmail.client.Hold;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.depot.leader.host.HostSessions;
import dev.hopmail.core.depot.state.DepotHolds;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.hold.HoldFrame;
import dev.hopmail.core.hold.HoldRequest;
import dev.hopmail.core.node.Feature;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.parcel.Parcel;
import dev.hopmail.core.uplink.HostFrame;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Commits holds on the depot's own authority, whoever brings them, and passes them on until the roster has them. Only the
 * roster's word that it was released ends one, so a roster that has lost a hold gets it back.
 */
public final class HoldKeeper {
    private static final int ASK_TICKS = 20;
    // A roster that has gone back to before its first hold reminds no depot.
    private static final int RECHECK_TICKS = 1_000;
    private static final int FIRST_SPREAD_TICKS = 50;
    private static final int SPREAD_TICKS = 200;

    private final GroupContext<DepotRecord> context;
    private final DepotHolds holds;
    private final HostSessions hosts;
    private final HoldReports reports;
    /** The hosts whose holds are on their way into the log. */
    private final Set<String> handingIn = new HashSet<>();

    private boolean learning;
    private long ticks;
    private long askAt;
    private long spreadAt = FIRST_SPREAD_TICKS;

    public HoldKeeper(GroupContext<DepotRecord> context, DepotState state, HostSessions hosts) {
        this.context = context;
        this.holds = state.holds;
        this.hosts = hosts;
        this.reports = new HoldReports(context, state, hosts);
    }

    /** {@code brief} says whether the caller can be told that attempts are left out. */
    public void call(Identity caller, HoldRequest request, boolean brief, Consumer<Answer> reply) {
        try {
            switch (request) {
                case HoldRequest.Place place -> place(caller, place, brief, reply);
                case HoldRequest.Read(String id) -> context.confirm(() -> reply.accept(reports.standing(id, false)));
                case HoldRequest.Release _, HoldRequest.Recall _ ->
                    throw new IllegalArgumentException("only the roster releases a hold");
            }
        } catch (HopmailException refusal) {
            reply.accept(new ServerAnswer.Refused(refusal.problem(), String.valueOf(refusal.getMessage())));
        } catch (IllegalArgumentException breach) {
            reply.accept(new ServerAnswer.Refused(Problem.INVALID, String.valueOf(breach.getMessage())));
        }
    }

    private void place(Identity caller, HoldRequest.Place place, boolean brief, Consumer<Answer> reply) {
        Hold hold = place.hold(caller.name(), context.env().micros());
        holds.book.admit(hold, place.confined(), context.topology());
        Runnable answer = () -> reply.accept(reports.standing(hold.id(), brief));
        if (holds.book.lacks(hold)) {
            adopt(List.of(hold));
            context.afterCommit(answer);
        } else {
            context.confirm(answer);
        }
    }

    /** Proposes those that are new to it. */
    public void adopt(List<Hold> heard) {
        List<Hold> news = heard.stream().filter(holds.book::lacks).toList();
        if (!news.isEmpty()) {
            context.propose(new DepotRecord.PlaceHolds(news, ""));
        }
    }

    /** A backup may be older than the holds that a host has kept. In any other era a host's word adds none, and in this one it counts once. */
    public void offered(String host, HostFrame.Offer offer) {
        if (!context.topology().map().statedEra().restored() || handingIn.contains(host)) {
            return;
        }
        List<Hold> news =
                offer.earlierHolds().stream().filter(holds.book::lacks).toList();
        ClusterMap.Host listed = context.topology().host(host);
        boolean reviewed = holds.version() > 0 && holds.book.active().get(Hold.RESTORE) == null;
        adopt(reviewed ? LateHolds.confined(news, listed == null ? "" : listed.region(), host) : news, host);
    }

    private void adopt(List<Hold> taken, String host) {
        if (!context.env().levels().has(Feature.CONFINED_HOLDS)) {
            adopt(taken);
        } else if (!holds.hasHandedIn(host)) {
            takeFrom(host, taken);
        } else {
            LateHolds.onItself(host, taken, holds.book).ifPresent(hold -> takeFrom(host, List.of(hold)));
        }
    }

    private void takeFrom(String host, List<Hold> offered) {
        handingIn.add(host);
        context.propose(new DepotRecord.PlaceHolds(offered, host));
        context.afterCommit(() -> handingIn.remove(host));
    }

    public void learn(HoldFrame.Book book) {
        if (learning || book.version() < holds.version()) {
            return;
        }
        Set<String> ids = book.holds().stream().map(Hold::id).collect(Collectors.toSet());
        List<String> missing = holds.book.active().all().stream()
                .filter(hold -> holds.isListed(hold) && !ids.contains(hold.id()))
                .map(Hold::id)
                .toList();
        List<String> released = book.released().stream()
                .filter(id -> !holds.book.wasReleased(id))
                .distinct()
                .toList();
        List<Hold> listed =
                book.holds().stream().filter(hold -> !holds.isListed(hold)).toList();
        if (book.version() > holds.version() || !released.isEmpty() || !listed.isEmpty() || !missing.isEmpty()) {
            learning = true;
            context.propose(new DepotRecord.LearnHolds(book.version(), listed, released, missing, book.past()));
            context.afterCommit(() -> {
                learning = false;
                ask();
            });
        }
    }

    public void ask() {
        if (!learning && isInUse()) {
            askAt = ticks + ASK_TICKS;
            context.tellRoster(holds.question());
        }
    }

    /** A book from before that would lack the holds that were placed while no client asked this depot. */
    private boolean isInUse() {
        ClusterMap.Group own = context.topology().group(context.group());
        return own != null && !own.unused();
    }

    /** A record has been applied. */
    public void changed(List<Hold> placed, List<Hold> released) {
        if (!placed.isEmpty() || !released.isEmpty()) {
            reports.changed(placed, released);
            hosts.sessions().forEach(session -> session.holds.changed(placed, released));
        }
    }

    public void shipped(Parcel parcel) {
        reports.shipped(parcel);
    }

    /** An emergency stop is passed on for as long as it lasts, since a depot may return when the roster has gone. */
    private Stream<Hold> stops() {
        return holds.book.active().isEmpty()
                ? Stream.empty()
                : holds.book
                        .active()
                        .on("")
                        .filter(hold -> !hold.scope().namesPlace() && !hold.id().equals(Hold.RESTORE));
    }

    public void tick() {
        ticks++;
        boolean unheard = holds.version() == 0;
        if (((unheard || holds.hasUnlisted()) && ticks >= askAt)
                || (!holds.book.active().isEmpty() && ticks >= askAt + RECHECK_TICKS)) {
            ask();
        }
        if (!holds.hasUnlisted() && stops().findAny().isEmpty()) {
            spreadAt = ticks + FIRST_SPREAD_TICKS;
        } else if (ticks >= spreadAt) {
            spreadAt = ticks + SPREAD_TICKS;
            HoldFrame spread = new HoldFrame.Spread(
                    Stream.concat(holds.unlisted().stream(), stops()).distinct().toList());
            context.topology().usedDepots().stream()
                    .filter(depot -> depot != context.group() && context.hasRoom(depot))
                    .forEach(depot -> context.send(depot, spread));
        }
    }
}
