package dev.hopmail.core.roster.placement;

import static dev.hopmail.core.roster.placement.Standings.NO_DEPOT;

import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.roster.placement.PlacementPlanner.Blame;
import dev.hopmail.core.roster.placement.PlacementPlanner.Step;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The one rule for a group's lead: it goes where it gains most, if that is more than the move's price. The unit is the harm that an
 * average depot's mail suffers on a fit server of its own. Where the lead is, only proven harm counts, and elsewhere any sign of it,
 * so no lead swings. See journal/one-rule-for-leaders.md.
 */
final class LeadMove {
    private static final int A_DEPOT = 100;
    private static final double HANDOVER_PRICE = 0.75;
    /** For making the map agree with an election. */
    private static final double ORDER_PRICE = 0.25;
    // Each of these is worth a move, and less than sharing a server with another depot.
    private static final double SLOW = 3;
    private static final double COLD = 3;
    private static final double FAR = 2.5;
    private static final double DOUBT = 0.5;
    // Away from its usual server, a lead takes the room of other groups' heirs. Only the second is worth a handover.
    private static final double AWAY = 0.5;
    private static final double AWAY_FOR_LONG = 1.1;
    /** A first member that is only late in taking the lead is not replaced for this long. */
    private static final long HOPE_NANOS = 40_000_000_000L;

    private final Survey survey;
    private final Standings standings;
    private final MemberMoves members;
    private final Group group;
    private final String from;
    private final String first;
    private final String usual;
    private final String leader;
    private final boolean late;
    private final boolean catchingUp;
    /** Whether its processor counts against it. That takes no proof where the lead has yet to arrive. */
    private final boolean blamed;

    private final double turns;

    private LeadMove(Survey survey, Standings standings, MemberMoves members, Group group, String from) {
        this.survey = survey;
        this.standings = standings;
        this.members = members;
        this.group = group;
        this.from = from;
        first = group.members().getFirst();
        usual = survey.balance().usualLeader(group);
        leader = standings.leader(group);
        late = from.equals(leader) && survey.late(group.id());
        catchingUp = from.equals(leader) && survey.catchingUp(group.id());
        // No mail waits for the roster, and a new leader of it would know nothing for seconds.
        boolean starved = standings.starved(from) && !catchingUp && standings.load(group) > 1;
        turns = late ? standings.costOfTurns(group) : 0;
        blamed = late || starved || !from.equals(leader);
    }

    /** Only great harm moves a lead that has just arrived, or when no round is {@code due}. */
    static Optional<Step> best(Survey survey, Standings standings, MemberMoves members, Group group, boolean due) {
        String first = group.members().getFirst();
        String leader = standings.leader(group);
        boolean settled = survey.settledAge(group.id()) > Standings.HANDOVER_NANOS;
        if (!settled && !first.equals(leader) && standings.up(first) && !standings.starved(first)) {
            return Optional.empty();
        }
        return Stream.of(first, settled && standings.starved(leader) ? leader : standings.seat(group))
                .distinct()
                .filter(standings::up)
                .map(from -> new LeadMove(survey, standings, members, group, from))
                .filter(move -> move.harm() >= SLOW || (due && settled && !move.content()))
                .flatMap(move -> move.best().stream())
                .findFirst();
    }

    /** Most have nothing to gain, and are spared the search. */
    private boolean content() {
        return !blamed && !standings.slow(from) && from.equals(usual) && beside() < NO_DEPOT;
    }

    private int beside() {
        return late ? standings.loadBeside(from, group) : standings.seatedBeside(from, group);
    }

    private double harm() {
        return handicap() * standings.crowding(beside(), group);
    }

    private double handicap() {
        return !from.equals(leader) ? standings.handicap(from) : blamed ? standings.handicap(from, turns, stolen()) : 1;
    }

    /** Late mail confirms the latest seconds' withheld time, so nothing waits for more. */
    private long stolen() {
        Survey.Server server = standings.server(from);
        return late ? server.stolenLatestPercent() : server.stolenNowPercent();
    }

    /** A copy takes seconds, so a member that has room comes before any other server. */
    private Optional<Step> best() {
        Predicate<String> ready = member -> roomy(member) && !standings.feeble(member);
        Optional<String> heir = group.members().stream()
                .filter(member -> !member.equals(first) && !group.joining().contains(member) && gain(member) > 0)
                .max(Comparator.comparing(ready::test).thenComparingDouble(this::gain));
        Group demoted = MemberMoves.placing(group, first, first, group.members().size() - 1);
        Optional<Step> handover = heir.map(to -> step(MemberMoves.placing(demoted, to, to, 0), Step.LEADER));
        return heir.filter(ready).isPresent()
                ? handover
                : copy(heir.map(this::gain).orElse(0.0)).or(() -> handover);
    }

    /** The newcomer takes the usual leader's place, or that of a member that is down, since the group has no vote to spare. */
    private Optional<Step> copy(double toBeat) {
        boolean hoping = !standings.seat(group).equals(leader)
                || (!first.equals(leader) && standings.up(first) && survey.settledAge(group.id()) < HOPE_NANOS);
        // Only what lasts is worth a copy, unless mail suffers now.
        boolean lasts = (beside() >= NO_DEPOT && !members.hasGuest(from, group))
                || (outside(from) > 0 && !members.onLoan(group));
        boolean warm = standings.measured(usual) && !standings.server(usual).cold();
        boolean due = late || standings.starved(from) || (warm && (lasts || standings.worthACopy(from)));
        if (group.moving() || hoping || !standings.up(usual) || !due) {
            return Optional.empty();
        }
        String old = group.members().stream()
                .filter(member -> late && !standings.up(member))
                .findFirst()
                .orElse(usual);
        Comparator<String> best = Comparator.comparingLong(server -> -Math.round(gain(server) / DOUBT));
        return members.newcomer(group, old, 0, server -> gain(server) > toBeat, best)
                .map(to -> step(MemberMoves.placing(group, old, to, 0), Step.MEMBER));
    }

    private double gain(String to) {
        if (to.equals(from) || stopsOverInVain(to) || !standings.available(to) || !(roomy(to) || shelters(to))) {
            return 0;
        }
        // Without proof against this server's processor, another's counts only as far as it is worse.
        double handicap = Math.max(1, standings.handicap(to) / (blamed ? 1 : standings.handicap(from)));
        double crowding = standings.crowding(standings.loadBeside(to, group) * (100 + Standings.SLACK) / 100, group);
        if (!blamed && standings.loadBeside(to, group) >= NO_DEPOT && beside() < 2 * A_DEPOT - Standings.SLACK) {
            // Changing one neighbour for another gains too little to be sure of.
            crowding = Math.max(crowding, harm());
        }
        double there = handicap * (crowding + price(to)) + cold(to) + (standings.sound(to) ? 0 : DOUBT);
        return harm() + cold(from) + (relieves(to) ? SLOW : 0) + homing(to) - there;
    }

    /** Sharing a server delays two depots' mail. After a black start every depot has a backlog, whatever its first reports say. */
    private boolean stopsOverInVain(String to) {
        boolean stopsOver = beside() < NO_DEPOT && standings.loadBeside(to, group) >= NO_DEPOT;
        boolean onlyStarved = blamed && !late && from.equals(leader);
        return stopsOver && (standings.cold || (standings.large && onlyStarved && standings.load(group) >= NO_DEPOT));
    }

    /** A starved leader makes a copy slowly, and its mail suffers meanwhile. */
    private double price(String to) {
        if (group.members().contains(to)) {
            return to.equals(leader) ? ORDER_PRICE : HANDOVER_PRICE;
        }
        return blamed ? 0.1 + 0.9 * standings.starvation(turns, stolen()) : 1;
    }

    /** Room is a share of the cluster's work, so in a small cluster nobody has any for a depot that does most of it. */
    private boolean roomy(String to) {
        return standings.hasRoom(to, group, 0) || (!standings.large && (standings.gross(from) || to.equals(leader)));
    }

    /** For a while, beside another depot that keeps up. */
    private boolean shelters(String to) {
        return standings.large
                && standings.hasRoom(to, group, -A_DEPOT)
                && standings.server(to).leads().stream().noneMatch(id -> id != group.id() && survey.behind(id));
    }

    /** A near quorum needs its leader back all the same. */
    private double cold(String server) {
        boolean near = !survey.topology().map().quorums().near().isEmpty();
        return standings.restarted(server) && !server.equals(leader) && !(near && server.equals(from)) ? COLD : 0;
    }

    /** A message meets its leader's delay about twice as often as it travels the way to its hosts. */
    private boolean relieves(String to) {
        boolean lasts = group.members().contains(to) || standings.worthACopy(from);
        if (catchingUp || !standings.slow(from) || !standings.sound(to) || !lasts) {
            return false;
        }
        long gain = standings.server(from).highNanos() - standings.server(to).highNanos();
        return outside(to) <= outside(from) || 2 * gain > standings.server(to).abroadNanos();
    }

    private int outside(String server) {
        boolean hasHosts = !survey.topology().district(group.id()).isEmpty();
        return hasHosts && !members.region(server).equals(members.region(usual)) ? 1 : 0;
    }

    /** What it gains by coming nearer its usual server, or loses by leaving that. */
    private double homing(String to) {
        boolean copy = !group.members().contains(to);
        boolean remote = (standings.remote(from) || standings.remote(to)) && !relieves(to);
        double far = remote ? FAR * (outside(from) - outside(to)) : 0;
        boolean overdue = !from.equals(usual) && survey.settledAge(group.id()) > MemberMoves.LOAN_NANOS;
        double away = !copy && (overdue || !standings.large) ? AWAY_FOR_LONG : AWAY;
        double gain = far + (from.equals(usual) ? 0 : away) - (copy || to.equals(usual) ? 0 : away);
        return catchingUp || group.moving() || !standings.sound(to) ? Math.min(gain, copy ? AWAY : 0) : gain;
    }

    /** A slow server has to rest, since spells come back, and it may look quick only because it leads nothing. */
    private Step step(Group next, String action) {
        String to = next.members().getFirst();
        boolean slower = handicap() > 2 * standings.handicap(to);
        Blame blame = turns > 0 ? Blame.OVERLOADED : relieves(to) || slower ? Blame.SLOW : Blame.NONE;
        String why = to.equals(usual) ? standings.figures(to) : "it is led from outside " + members.region(usual);
        if (relieves(to)) {
            why = standings.figures(from);
        } else if (cold(from) > 0) {
            why = from + " has just started";
        } else if (slower || (handicap() > standings.handicap(to) && beside() <= standings.loadBeside(to, group))) {
            why = standings.slowness(from, turns)
                    + (late ? "; mail waits " + survey.depot(group.id()).lateMillis() + " ms" : "");
        } else if (beside() > standings.loadBeside(to, group)) {
            why = from + " leads " + beside() + "% of a depot's load besides";
        }
        String owed = to.equals(usual) || !next.members().contains(usual) ? "" : usual;
        return new Step(next, action, from, to, why, owed, blame);
    }
}
