package dev.hopmail.core.depot.leader.query;

import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.Location;
import dev.hopmail.core.call.DepotStatus;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.depot.leader.host.AgentSession;
import dev.hopmail.core.depot.leader.host.HostSession;
import dev.hopmail.core.depot.leader.host.HostSessions;
import dev.hopmail.core.depot.leader.host.Parking;
import dev.hopmail.core.depot.leader.mail.Transmission;
import dev.hopmail.core.depot.state.Binding;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.DepotState;
import dev.hopmail.core.depot.state.Effects;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.ReceiverQueue;
import dev.hopmail.core.mail.StoredEntry;
import dev.hopmail.core.uplink.Input;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Describes residents and the district, for operators. */
public final class Census {
    private static final int SHOWN = 50;
    static final int MAX_ALERTS = 200;
    private static final long SKEW_MICROS = 5_000_000;
    private static final int UNCHECKED_BEATS = 12;
    // Twice what the largest bundle takes to fetch.
    private static final long CODE_LATE_SECONDS = 60;

    private Census() {}

    static Location location(Resident agent, int depot) {
        return new Location(agent.host, depot, agent.incarnation);
    }

    static AgentInfo.Phase phase(Resident agent) {
        HostSession session = agent.session == null ? null : AgentSession.of(agent).host;
        if (agent.health.isPaused()) {
            return AgentInfo.Phase.PAUSED;
        } else if (agent.mailbox().closed()) {
            return AgentInfo.Phase.RETIRING;
        } else if (agent.session == null) {
            // It has left during a listing.
            return AgentInfo.Phase.HOPPING;
        } else if (Parking.parked(agent)) {
            return AgentInfo.Phase.PARKED;
        } else if (session == null || !session.inSession()) {
            return AgentInfo.Phase.UNSEATED;
        }
        return agent.wantedHost.isEmpty() ? AgentInfo.Phase.RUNNING : AgentInfo.Phase.HOPPING;
    }

    /** The oldest, in order, but those that wait for an operator are never crowded out. */
    static Stream<Effects.Pending> shownEffects(Resident agent, int most) {
        return most == 0
                ? Stream.empty()
                : agent.effects.image().pending().stream()
                        .sorted(Comparator.comparing(effect -> !effect.unknown()))
                        .limit(most)
                        .sorted(Comparator.comparingLong(Effects.Pending::number));
    }

    static AgentInfo describe(Resident agent, int depot, boolean inFull) {
        List<DepotStatus.Alert> alerts = new ArrayList<>();
        addAlerts(agent, alerts);
        List<AgentInfo.Waiting> waiting = agent.mailbox()
                .entries()
                .limit(inFull ? SHOWN : 0)
                .map(StoredEntry::toEntry)
                .map(entry -> entry instanceof Entry.Letter letter
                        ? new AgentInfo.Waiting(
                                letter.sender(), letter.payload().kind(), letter.bytes(), letter.sentMicros())
                        : new AgentInfo.Waiting("", entry.getClass().getSimpleName(), 0, 0))
                .toList();
        List<AgentInfo.PendingEffect> effects = shownEffects(agent, inFull ? SHOWN : 0)
                .map(effect -> new AgentInfo.PendingEffect(
                        effect.act().id(agent.name, effect.number()),
                        effect.act().connector(),
                        effect.act().device(),
                        effect.unknown(),
                        Binding.hostOf(agent, effect),
                        effect.act().deadline(),
                        effect.attempts().made(),
                        effect.attempts().error()))
                .toList();
        return new AgentInfo(
                agent.name,
                agent.type,
                location(agent, depot),
                phase(agent),
                alerts.isEmpty() ? "" : alerts.getFirst().detail(),
                agent.turns,
                agent.mailbox().waiting(),
                agent.outbox().size(),
                agent.lanes().size() + agent.outside.size(),
                agent.memory().timerCount(),
                agent.effects.size(),
                agent.memory().bytes(),
                inFull ? agent.trail() : List.of(),
                waiting,
                effects,
                agent.ordersJudged);
    }

    /** Gathers residents' alerts. Each kind has its own cap, so that a flood of one hides no other. */
    public static final class Alerts {
        private final Map<String, List<DepotStatus.Alert>> alerts = new TreeMap<>();
        private final List<DepotStatus.Alert> found = new ArrayList<>();
        private final Set<DepotStatus.HeldCommand> held = HeldCommands.newSet();
        private final Survey survey;
        private long largestHold;

        public Alerts(Survey survey) {
            this.survey = survey;
        }

        public void add(Resident agent) {
            if (agent.session == null) {
                return;
            }
            survey.see(agent);
            largestHold = Math.max(largestHold, HoldAlerts.heapAwaited(agent));
            HeldCommands.of(agent.name, agent.effects.headStream()).forEach(held::add);
            addAlerts(agent, found);
            for (DepotStatus.Alert alert : found) {
                List<DepotStatus.Alert> ofKind = alerts.computeIfAbsent(alert.kind(), _ -> new ArrayList<>());
                if (ofKind.size() < MAX_ALERTS) {
                    ofKind.add(alert);
                }
            }
            found.clear();
        }
    }

    public static boolean hasAlerts(Resident agent) {
        List<DepotStatus.Alert> alerts = new ArrayList<>();
        addAlerts(agent, alerts);
        return !alerts.isEmpty();
    }

    /** Those that a failure or a hold causes. */
    static void addTroubles(Resident agent, List<DepotStatus.Alert> alerts) {
        if (agent.health.isPaused() && !agent.ended) {
            alerts.add(new DepotStatus.Alert("paused", agent.name, agent.health.reason()));
        }
        if (agent.health.isResting() && !agent.health.isPaused() && !agent.ended) {
            Input last = agent.health.failed();
            alerts.add(new DepotStatus.Alert(
                    "lost-hosts",
                    agent.name,
                    "it has lost " + agent.health.deaths().losses() + " hosts in a row"
                            + (last == null ? "" : ", last on " + last.describe())
                            + ", so it waits " + agent.health.restMicros() / 1_000_000
                            + " s in case it is what ends them; resume it to end the wait"));
        }
        HoldAlerts.addForAgent(agent, alerts);
        EffectAlerts.add(agent, alerts);
    }

    private static void addAlerts(Resident agent, List<DepotStatus.Alert> alerts) {
        addTroubles(agent, alerts);
        for (ReceiverQueue queue : agent.outbox().queues()) {
            addForQueue(agent, queue, alerts);
        }
        addForMailbox(agent, alerts);
    }

    static void addForQueue(Resident agent, ReceiverQueue queue, List<DepotStatus.Alert> alerts) {
        if (Transmission.awaitsUnknownName(queue)) {
            alerts.add(new DepotStatus.Alert(
                    "unknown-receiver",
                    agent.name,
                    "its mail waits for " + queue.receiver() + ", which does not exist"));
        } else if (queue.backlogged()) {
            alerts.add(new DepotStatus.Alert(
                    "backlog", agent.name, queue.size() + " of its messages wait for " + queue.receiver()));
        }
    }

    static void addForMailbox(Resident agent, List<DepotStatus.Alert> alerts) {
        if (agent.mailbox().full()) {
            alerts.add(new DepotStatus.Alert(
                    "backlog", agent.name, agent.mailbox().waiting() + " messages wait in its mailbox"));
        }
    }

    public static DepotStatus status(
            GroupContext<DepotRecord> context,
            DepotState state,
            HostSessions hosts,
            Distributions distributions,
            long returnsDue,
            HeldCommands held,
            Alerts ofAgents,
            List<DepotStatus.Alert> heldBack) {
        List<DepotStatus.Alert> alerts = new ArrayList<>(heldBack);
        ofAgents.survey.seeAllIfFew();
        HoldAlerts.addForDisk(context, ofAgents.survey.largest(), alerts);
        MemoryAlerts.addForDepot(
                context,
                state,
                ofAgents.survey.largest(),
                ofAgents.alerts.containsKey("memory-held"),
                ofAgents.largestHold,
                alerts);
        List<DepotStatus.HostStatus> described = new ArrayList<>();
        for (ClusterMap.Host host : context.topology().districtAndLeavers(context.group())) {
            HostSession session = hosts.session(host.name());
            long offset = session.uplink == null ? 0 : session.uplink.clockOffsetMicros;
            long correction = session.uplink == null ? 0 : session.uplink.turnOffsetMicros - offset;
            int parked = session.shunned() || host.draining() ? Parking.countAt(session) : 0;
            int others = session.agents.size() - parked;
            described.add(new DepotStatus.HostStatus(
                    host.name(),
                    session.up(),
                    session.drainKnown,
                    others,
                    parked,
                    offset,
                    session.uplink != null && session.uplink.isSpooling(),
                    session.uplink == null ? 0 : session.uplink.bundle));
            if (parked > 0 && !host.draining()) {
                alerts.add(new DepotStatus.Alert(
                        "parked",
                        host.name(),
                        "its parked agents (" + parked + ") wait for it to return, or to be moved"));
            }
            if (session.inSession() && session.uplink != null && session.uplink.codeLateSeconds >= CODE_LATE_SECONDS) {
                alerts.add(new DepotStatus.Alert(
                        "code-late",
                        host.name(),
                        "it has not loaded the deployed code in " + session.uplink.codeLateSeconds
                                + " s, so its agents run the old code, and hops to it wait; see its log, or drain it"));
            }
            if (host.draining() && !session.down) {
                Parking.strandedNewcomer(session, context.env().nanos())
                        .ifPresent(
                                agent -> alerts.add(
                                        new DepotStatus.Alert(
                                                "unseated",
                                                host.name(),
                                                agent.name
                                                        + " came while it drains, and waits for another host with room for it;"
                                                        + " end the drain, start a host in its district, or give the servers more heap")));
            }
            if (session.down && others > 0) {
                alerts.add(new DepotStatus.Alert("unseated", host.name(), others + " agents wait for a live host"));
            } else if (session.inSession()
                    && session.uplink != null
                    && session.uplink.uncheckedBeats > UNCHECKED_BEATS) {
                alerts.add(new DepotStatus.Alert(
                        "clock-skew",
                        host.name(),
                        "it runs nothing, since it reaches only a minority of its depot's servers,"
                                + " and none on another machine shares its time; mend its links or the clocks"));
            } else if (session.inSession() && Math.abs(offset) > SKEW_MICROS) {
                alerts.add(new DepotStatus.Alert(
                        "clock-skew", host.name(), "its clock is " + offset / 1_000_000 + " s from its depot's"));
            } else if (session.inSession() && Math.abs(correction) > SKEW_MICROS) {
                alerts.add(new DepotStatus.Alert(
                        "clock-skew",
                        host.name(),
                        "its clock is " + -correction / 1_000_000 + " s from those of most of its depot's servers"));
            }
        }
        for (HostSession session : hosts.sessions()) {
            if (!session.agents.isEmpty() && context.topology().removedHost(session.host)) {
                alerts.add(new DepotStatus.Alert(
                        Parking.countAt(session) > 0 ? "parked" : "unseated",
                        session.host,
                        "it has left the cluster for good, and " + session.agents.size() + " agents are still on it;"
                                + " list those that stay with: hopmail agents --phase parked,"
                                + " and give each another host with: hopmail move"));
            }
        }
        alerts.addAll(ExpiryAlerts.of(context, hosts));
        ofAgents.alerts.values().forEach(alerts::addAll);
        return new DepotStatus(
                described,
                state.totals.mail.inMailboxes(),
                state.totals.mail.inOutboxes(),
                ofAgents.survey.backlog(),
                state.totals.effects(),
                state.totals.mail.lanes(),
                state.pointers.size(),
                state.outbound.parcels().size(),
                returnsDue,
                distributions.legs(),
                distributions.latency(),
                distributions.flows(),
                alerts,
                held.with(ofAgents.held));
    }
}
