package dev.hopmail.core.depot.state;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.client.Problem;
import dev.hopmail.client.SourcePosition;
import dev.hopmail.core.call.AgentAnswer;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.depot.state.compat.Format7Marks;
import dev.hopmail.core.depot.state.compat.OldRule;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.route.SourceChecks;
import dev.hopmail.core.source.Deduplicator;
import dev.hopmail.core.source.EpochMark;
import dev.hopmail.core.source.Fate;
import dev.hopmail.core.source.Progress;
import dev.hopmail.core.source.SourceLetter;
import dev.hopmail.core.source.SourceMark;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Applies the records of sources. No reader holds a lease, so any number of them may run at once. */
public final class SourceRules {
    private record ResidentMarks(Resident agent) implements Deduplicator.Marks {
        @Override
        public @Nullable SourceMark of(String source) {
            return agent.sources.get(source);
        }

        @Override
        public Map<String, SourceMark> atAnyHost(String rest) {
            Map<String, SourceMark> found = new LinkedHashMap<>(0);
            agent.sources.forEach((source, mark) -> {
                if (source.endsWith(rest) && source.indexOf('/') == source.length() - rest.length()) {
                    found.put(source, mark);
                }
            });
            return found;
        }
    }

    private SourceRules() {}

    static Answer ingest(Rules rules, Resident agent, AgentRequest.Ingest ingest, String caller) {
        if (rules.follows(OldRule.SOURCES_GUESSED)) {
            return ingestInFormat7(rules, agent, ingest, caller);
        } else if (ingest.declared() == null && !agent.sources.isEmpty()) {
            // It entered below level 8. A later copy may have been saved since, under an epoch or its device's name.
            return new AgentAnswer.Ingested(List.of(), SourceChecks.sentBelowLevel8(ingest.source()));
        }
        Deduplicator source = deduplicator(agent, ingest);
        List<Fate> fates = new ArrayList<>(ingest.letters().size());
        ServerAnswer.Refused hindrance = null;
        SpooledLetters spooled = new SpooledLetters(ingest, agent.sources.get(ingest.source()));
        boolean begun = false;
        for (SourceLetter letter : ingest.letters()) {
            Fate fate = source.judge(letter);
            if (fate == null && agent.mailbox().closed() && source.conflict() == null) {
                fate = Fate.RETIRED;
            } else if (fate == null && spooled.isOvertaken(letter, rules.micros)) {
                fate = Fate.OVERTAKEN;
            } else if (fate == null) {
                hindrance = begun ? null : begin(agent, ingest, source);
                if (hindrance != null) {
                    break;
                }
                begun = true;
                Payload payload = source.saved(letter, ingest.era()) ? spooled.payloadOf(letter, rules.micros) : null;
                Payload gap = spooled.gapBefore(letter, payload, rules.micros);
                if (gap != null) {
                    save(rules, agent, ingest, letter, gap);
                }
                fate = payload == null ? Fate.SAVED : save(rules, agent, ingest, letter, payload);
            }
            fates.add(fate);
        }
        SourceMark mark = source.mark();
        if (mark != null && !rules.follows(OldRule.NAMES_PASS_FOR_BOOTS) && beginsAlone(agent, ingest)) {
            mark = SourceMark.of(mark.current().standingAlone());
        }
        keep(agent, ingest, mark == null ? null : SourceMark.of(mark.current(), spooled.tail(), spooled.feeder()));
        return new AgentAnswer.Ingested(fates, hindrance, source.gaps());
    }

    /** Whether the source is new, and none of its boots can have had a name of its own. */
    private static boolean beginsAlone(Resident agent, AgentRequest.Ingest ingest) {
        return !agent.sources.containsKey(ingest.source())
                && (!ingest.declaration().epoch().isBoot()
                        || under(agent, ingest.source()).stream()
                                .map(name -> Objects.requireNonNull(agent.sources.get(name)))
                                .allMatch(mark -> mark.current().standsAlone()));
    }

    private static Answer ingestInFormat7(Rules rules, Resident agent, AgentRequest.Ingest ingest, String caller) {
        Format7Marks source =
                new Format7Marks(ingest, new ResidentMarks(agent), rules.follows(OldRule.MARKS_WITHOUT_HOLES));
        List<Fate> fates = new ArrayList<>(ingest.letters().size());
        ServerAnswer.Refused hindrance = null;
        for (SourceLetter letter : ingest.letters()) {
            Fate fate = source.judge(letter);
            if (fate == null && agent.mailbox().closed()) {
                fate = Fate.RETIRED;
            } else if (fate == null) {
                hindrance = hindrance(agent, ingest, source.last(), caller);
                if (hindrance != null) {
                    break;
                }
                source.saved(letter);
                fate = save(rules, agent, ingest, letter, letter.payload());
            }
            fates.add(fate);
        }
        keep(agent, ingest, source.mark());
        return new AgentAnswer.Ingested(fates, hindrance);
    }

    private static Deduplicator deduplicator(Resident agent, AgentRequest.Ingest ingest) {
        return new Deduplicator(ingest.source(), ingest.declaration(), new ResidentMarks(agent));
    }

    private static Fate save(
            Rules rules, Resident agent, AgentRequest.Ingest ingest, SourceLetter letter, Payload payload) {
        long sent = letter.micros() == SourceLetter.NO_TIME ? rules.micros : Math.min(letter.micros(), rules.micros);
        rules.save(
                agent,
                new Entry.Letter(
                        "@" + ingest.source(), agent.mailbox().nextNumber(), sent, payload, letter.traceparent()));
        return Fate.SAVED;
    }

    private static void keep(Resident agent, AgentRequest.Ingest ingest, @Nullable SourceMark mark) {
        if (mark != null) {
            agent.markSource(ingest.source(), mark);
        }
    }

    /** Makes room for the call's first new letter, or says why that must wait. */
    private static ServerAnswer.@Nullable Refused begin(
            Resident agent, AgentRequest.Ingest ingest, Deduplicator source) {
        String conflict = source.conflict();
        if (conflict != null) {
            return new ServerAnswer.Refused(Problem.CONFLICT, conflict);
        }
        if (agent.sources.size() >= Limits.SOURCES && !agent.sources.containsKey(ingest.source())) {
            dropBlanks(agent);
        }
        // A device's name or a granted one is not its caller's own.
        String owner = ingest.source().split("/", 2)[0];
        ServerAnswer.Refused hindrance = hindrance(agent, ingest, source.last(), owner);
        if (hindrance != null || !source.beginsEpoch() || !hasNoRoomForEpoch(agent, source.epochs())) {
            return hindrance;
        } else if (ingest.declaration().epoch().isOfLog()) {
            source.dropOldestEpoch();
            return null;
        }
        return new ServerAnswer.Refused(
                Problem.OVERLOADED,
                agent.name + " has no room for another boot of " + ingest.source() + ", of which it keeps "
                        + source.epochs() + "; an admin can free it with: hopmail sources AGENT --forget SOURCE");
    }

    private static boolean hasNoRoomForEpoch(Resident agent, int kept) {
        return kept >= Limits.EPOCHS
                || (kept >= Limits.RESERVED_EPOCHS
                        && agent.sources.values().stream()
                                        .mapToLong(
                                                mark -> mark.current().epochs().size())
                                        .sum()
                                >= Limits.AGENTS_EPOCHS);
    }

    private static ServerAnswer.@Nullable Refused hindrance(
            Resident agent, AgentRequest.Ingest ingest, long last, String owner) {
        if (ingest.after() > last) {
            return new ServerAnswer.Refused(
                    Problem.OUT_OF_ORDER, "position " + ingest.after() + " must be saved first");
        }
        if (!agent.sources.containsKey(ingest.source())
                && agent.sources.size() >= Limits.SOURCES
                && under(agent, owner).size() >= Limits.RESERVED_LANES) {
            return new ServerAnswer.Refused(
                    Problem.OVERLOADED,
                    agent.name + " has its limit of " + Limits.SOURCES
                            + " sources; an admin can forget unused ones with: hopmail sources AGENT --forget SOURCE --accept-repeats");
        }
        return null;
    }

    /** Whether it may have a letter that would need room in the mailbox. */
    public static boolean maySave(Resident agent, AgentRequest.Ingest ingest) {
        long last = deduplicator(agent, ingest).last();
        return !agent.mailbox().closed() && ingest.letters().stream().anyMatch(letter -> letter.position() > last);
    }

    /** Obeys an order to forget, or says why it cannot. */
    static @Nullable String forget(Rules rules, Resident agent, String name, boolean acceptsRepeats) {
        List<String> sources = under(agent, name).stream()
                .filter(source -> !isBlank(agent.sources.get(source)))
                .toList();
        if (acceptsRepeats
                && !rules.follows(OldRule.SOURCES_GUESSED)
                && agent.mailbox().waiting() > 0) {
            // Only its name tells the records that may still wait from a client's letters, which count towards an
            // approval.
            sources.forEach(source -> agent.markSource(source, SourceMark.of(Progress.NONE)));
        } else if (acceptsRepeats) {
            sources.forEach(agent::forgetSource);
        } else {
            Map<String, SourceMark> next = new LinkedHashMap<>();
            for (String source : sources) {
                SourceMark mark = Objects.requireNonNull(agent.sources.get(source));
                Progress forgotten = mark.current().forgotten();
                if (forgotten == null) {
                    return "the records of " + source + " have no time, so a late copy of one would take effect again;"
                            + " give the source a new name, or accept repeats";
                }
                next.put(
                        source,
                        rules.follows(OldRule.SOURCES_GUESSED)
                                ? Format7Marks.forgotten(mark)
                                : SourceMark.of(forgotten));
            }
            next.forEach(agent::markSource);
        }
        return sources.isEmpty() ? agent.name + " has had no record of " + name : null;
    }

    /** Whether it only keeps the name of a source that was forgotten while mail waited. */
    private static boolean isBlank(@Nullable SourceMark mark) {
        return mark != null && Progress.NONE.equals(mark.progress());
    }

    /** Frees their places for a new source, once no record of theirs can be waiting. */
    private static void dropBlanks(Resident agent) {
        if (agent.mailbox().waiting() == 0) {
            List.copyOf(agent.sources.keySet()).stream()
                    .filter(source -> isBlank(agent.sources.get(source)))
                    .forEach(agent::forgetSource);
        }
    }

    private static List<String> under(Resident agent, String name) {
        return agent.sources.keySet().stream()
                .filter(new Identity(Identity.Role.SEND, name)::owns)
                .toList();
    }

    public static Answer list(Resident agent) {
        List<SourcePosition> positions = new ArrayList<>();
        agent.sources.forEach((source, mark) -> {
            if (isBlank(mark)) {
                return;
            }
            Progress progress = mark.current();
            EpochMark latest = progress.latest();
            positions.add(new SourcePosition(
                    source,
                    latest.last(),
                    latest.reused(),
                    latest.epoch().text(),
                    progress.missed(),
                    progress.gaps().isEmpty() ? "" : progress.gaps().getLast().text()));
        });
        return new AgentAnswer.Sources(positions);
    }
}
