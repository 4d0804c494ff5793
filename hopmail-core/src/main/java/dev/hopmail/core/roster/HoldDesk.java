package dev.hopmail.core.roster;

import dev.hopmail.api.Limits;
import dev.hopmail.client.Hold;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.hold.HoldAnswer;
import dev.hopmail.core.hold.HoldBook;
import dev.hopmail.core.hold.HoldFrame;
import dev.hopmail.core.hold.HoldRequest;
import dev.hopmail.core.hold.UnknownOutcome;
import dev.hopmail.core.roster.state.RosterHolds;
import dev.hopmail.core.roster.state.RosterRecord;
import dev.hopmail.core.roster.state.RosterState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What the roster's leader does about holds: it takes them from clients and depots, releases them, and tells the depots. */
final class HoldDesk {
    private static final long REMIND_NANOS = 250_000_000;
    // A depot whose disks were trusted after a loss has an older book than it once said.
    private static final long RECHECK_NANOS = 10_000_000_000L;
    private static final int RELEASES_TOLD = 256;

    private final GroupContext<RosterRecord> context;

    /** By depot, the version that it has committed. */
    private final Map<Integer, Long> copied = new HashMap<>();

    private long toldVersion;
    private long toldNanos;
    private long recheckedNanos;

    HoldDesk(GroupContext<RosterRecord> context) {
        this.context = context;
        this.toldNanos = context.env().nanos();
        this.recheckedNanos = toldNanos;
    }

    static Supplier<Answer> decide(Decision decision, HoldRequest request) {
        String id = switch (request) {
            case HoldRequest.Place place -> {
                Hold hold = place.hold(decision.caller, decision.micros);
                decision.state.holds.book.admit(hold, place.confined(), decision.state.topology());
                adopt(decision, List.of(hold));
                yield hold.id();
            }
            case HoldRequest.Release release -> {
                release(decision, release.id());
                yield release.id();
            }
            case HoldRequest.Read read -> read.id();
            case HoldRequest.Recall _ -> throw new IllegalStateException("each member answers for itself");
        };
        RosterState state = decision.state;
        return () -> new HoldAnswer.Standing(
                state.holds.book.active().only(id).all().stream()
                        .map(hold -> new HoldAnswer.Aged(hold, 0))
                        .toList(),
                Map.of(),
                List.of(),
                List.of(),
                state.version(),
                state.founded() ? state.topology().usedDepots() : List.of(),
                state.holds.version(),
                0);
    }

    /** Takes those that are new to it. The audit trail names whoever placed each, wherever that was. */
    static void adopt(Decision decision, List<Hold> heard) {
        RosterHolds holds = decision.state.holds;
        List<Hold> news = heard.stream().filter(holds.book::lacks).toList();
        if (!news.isEmpty()) {
            decision.records.add(holds.next(news, List.of()));
        }
        for (Hold hold : news) {
            Decision own = decision.forCaller(hold.caller());
            own.audit("hold", hold.id(), describe(hold));
            decision.records.addAll(own.records);
        }
    }

    private static void release(Decision decision, String id) {
        RosterHolds holds = decision.state.holds;
        Hold hold = holds.book.active().get(Limits.checkText("a hold's", id));
        if (hold != null) {
            decision.records.add(holds.next(List.of(), List.of(id)));
            decision.audit("release hold", id, describe(hold));
        } else if (!holds.book.wasReleased(id)) {
            throw new HopmailException(
                    Problem.CONFLICT, "the roster has no hold " + id + "; \"hopmail hold list\" shows those there are");
        }
    }

    private static String describe(Hold hold) {
        return "on " + hold.scope().label() + ", for " + hold.person() + ": " + hold.reason();
    }

    /** Says whether the depot needs a {@link #book}. */
    boolean asked(RosterState state, int depot, HoldFrame.Ask ask) {
        copied.put(depot, ask.version());
        return ask.version() != state.holds.version()
                || ask.digest() != state.holds.book.active().digest()
                || !ask.unlisted().isEmpty();
    }

    boolean hasBook(int depot, RosterState state) {
        return copied.getOrDefault(depot, 0L) == state.holds.version();
    }

    /** A depot with a later book than the roster's shows that the roster has gone back. It would ignore this one. */
    static void reconcile(Decision decision, HoldFrame.Ask ask) {
        if (ask.version() > decision.state.holds.version()) {
            decision.records.add(decision.state.holds.pass(ask.version()));
        } else {
            adopt(decision, ask.unlisted());
        }
    }

    static HoldFrame.Rewired locate(RosterState state, HoldFrame.Locate question) {
        Map<String, String> heirs = new TreeMap<>();
        for (UnknownOutcome outcome : question.outcomes()) {
            Stream<String> hosts = state.register.hostsOfAnySpelling(outcome.device());
            heirs.put(
                    outcome.id(),
                    hosts.filter(host -> !outcome.isAt(host)).findFirst().orElse(""));
        }
        return new HoldFrame.Rewired(question.mapVersion(), heirs);
    }

    static HoldFrame.Book book(RosterState state, HoldFrame.Ask ask) {
        HoldBook book = state.holds.book;
        Stream<String> ended = ask.unlisted().stream().map(Hold::id).filter(book::wasReleased);
        return new HoldFrame.Book(
                state.holds.version(),
                book.active().all(),
                Stream.concat(ended, book.lastReleased(RELEASES_TOLD).stream()).toList(),
                state.holds.past.imageAfter(ask.version()));
    }

    static void addAlerts(RosterState state, List<DepotStatus.Alert> alerts) {
        state.holds
                .book
                .active()
                .on("")
                .filter(hold -> hold.scope().host().isEmpty())
                .collect(Collectors.toMap(
                        hold -> hold.scope().region(), hold -> hold, (first, _) -> first, TreeMap::new))
                .forEach((region, stop) -> alerts.add(new DepotStatus.Alert(
                        "switching-stopped",
                        stop.id(),
                        "no command is sent" + (region.isEmpty() ? "" : " in region " + region) + ", because of "
                                + stop.label() + ". See: hopmail hold list")));
    }

    void tick(RosterState state) {
        long version = state.holds.version();
        long now = context.env().nanos();
        if (now - recheckedNanos >= RECHECK_NANOS) {
            recheckedNanos = now;
            copied.clear();
        }
        if (state.holds.everChanged() && (version != toldVersion || now - toldNanos >= REMIND_NANOS)) {
            toldVersion = version;
            toldNanos = now;
            state.topology().usedDepots().stream()
                    .filter(depot -> !hasBook(depot, state))
                    .forEach(depot -> context.tellMembers(depot, new HoldFrame.Changed()));
        }
    }
}
