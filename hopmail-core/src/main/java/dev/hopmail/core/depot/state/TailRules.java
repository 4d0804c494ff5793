package dev.hopmail.core.depot.state;

import dev.hopmail.core.depot.state.compat.OldRule;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.OutsideLane;
import dev.hopmail.core.mail.Segment;
import dev.hopmail.core.mail.Tail;
import dev.hopmail.core.mail.TailCutter;
import dev.hopmail.core.parcel.SegmentFrame;
import dev.hopmail.core.uplink.Input;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Leaves the {@link Tail} of a mailbox behind, and brings it back piece by piece. {@code models/tails.cpp} checks these rules. */
final class TailRules {
    private TailRules() {}

    /** For an agent that is about to be frozen. One that may not run is in no hurry, and an operator may want to see its mail. */
    static void leave(Rules rules, Resident agent, int headBytes) {
        if (headBytes > 0 && agent.health.mayRun() && agent.mailbox().waiting() > 0) {
            new TailCutter(
                            agent,
                            rules.depot(),
                            headBytes,
                            rules.follows(OldRule.STRAYS_SEARCHED),
                            rules.state.segments::hold)
                    .cut(agent.incarnation, named(agent));
        }
    }

    /** The entries that other rules look for in the mailbox, and would take for handled if they were not there. */
    private static List<TailCutter.Named> named(Resident agent) {
        Health health = agent.health;
        Input putOff = agent.putOff == null ? null : agent.putOff.input();
        return Stream.concat(
                        Stream.of(health.failed(), health.starting(), health.awaited(), putOff),
                        health.suspects().stream())
                .filter(Objects::nonNull)
                .filter(input -> input.kind() == Input.Kind.ENTRY)
                .map(input -> new TailCutter.Named(input.key(), input.seq()))
                .toList();
    }

    /** A segment never changes, so a piece that begins in the right place is right, whoever asked for it and whenever. */
    static void fetched(Rules rules, SegmentFrame.Piece piece) {
        Resident agent = rules.state.agent(piece.segment().agent());
        Tail tail = agent == null ? null : agent.mailbox().tail();
        if (agent == null || tail == null || !tail.isAt(piece.segment().number(), piece.from())) {
            return;
        }
        rules.state.edit(agent);
        Segment segment = tail.first();
        if (tail.fetched(piece.letters())) {
            spend(rules, agent, segment);
        }
        piece.letters().stream()
                .filter(letter -> letter.sender().startsWith("@"))
                .collect(Collectors.groupingBy(
                        letter -> letter.sender().substring(1),
                        LinkedHashMap::new,
                        Collectors.mapping(Entry::seq, Collectors.toList())))
                .forEach((sender, entries) -> {
                    if (agent.outside.containsKey(sender)) {
                        agent.changeLane(sender, lane -> lane.fetched(entries));
                    }
                });
        rules.state.recount(agent);
        rules.events.fetched(agent);
    }

    /** Precedes a purge. */
    static void spendAll(Rules rules, Resident agent) {
        agent.mailbox().segments().forEach(segment -> spend(rules, agent, segment));
    }

    private static void spend(Rules rules, Resident agent, Segment segment) {
        if (segment.depot() == rules.depot()) {
            rules.state.segments.free(segment.idFor(agent.name));
        } else {
            rules.state.segments.spend(segment.idFor(agent.name), segment.depot());
        }
    }

    /** For a salvage that lacks those segments. */
    static void lose(Rules rules, Resident agent, List<Segment> lost) {
        Objects.requireNonNull(agent.mailbox().tail()).drop(lost::contains);
        agent.outside.keySet().forEach(sender -> agent.changeLane(sender, OutsideLane::forgetAllWaiting));
        TimelyReplies.lostMail(agent);
        rules.endIfDrained(agent);
        rules.state.recount(agent);
    }
}
