package dev.hopmail.core.depot.state;

import dev.hopmail.api.Limits;
import dev.hopmail.client.Problem;
import dev.hopmail.client.SourcePosition;
import dev.hopmail.core.call.AgentAnswer;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.depot.state.compat.Format6Marks;
import dev.hopmail.core.depot.state.compat.OldRule;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.source.Fate;
import dev.hopmail.core.source.SourceLetter;
import dev.hopmail.core.source.SourceMark;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies the records of sources. No source holds a lease or an epoch, so any number of its readers may run at once. */
public final class SourceRules {
    private SourceRules() {}

    static Answer ingest(Rules rules, Resident agent, AgentRequest.Ingest ingest, String caller) {
        SourceMark mark = markOf(agent, ingest.source());
        boolean old = rules.follows(OldRule.MARKS_WITHOUT_HOLES);
        String sender = "@" + ingest.source();
        List<Fate> fates = new ArrayList<>(ingest.letters().size());
        ServerAnswer.Refused hindrance = null;
        Namesakes namesakes = new Namesakes(agent, ingest);
        for (SourceLetter letter : ingest.letters()) {
            Fate fate = mark.hasPassed(letter) ? mark.ofRepeat(letter) : null;
            if ((fate == null || fate == Fate.REUSED) && namesakes.mayHaveHad(letter, mark)) {
                fates.add(Fate.REPORTED_ELSEWHERE);
            } else if (fate != null) {
                mark = fate == Fate.REUSED && (old || mark.showsReuse(letter)) ? mark.afterReuse() : mark;
                fates.add(fate);
            } else if (agent.mailbox().closed()) {
                fates.add(Fate.RETIRED);
            } else {
                hindrance = hindrance(agent, ingest, mark, caller);
                if (hindrance != null) {
                    break;
                }
                mark = namesakes.afterSaving(
                        letter, mark, mark.with(letter, ingest.era(), old ? Format6Marks.FIRST : SourceMark.FIRST));
                long sent = letter.micros() == SourceLetter.NO_TIME
                        ? rules.micros
                        : Math.min(letter.micros(), rules.micros);
                rules.save(
                        agent,
                        new Entry.Letter(
                                sender, agent.mailbox().nextNumber(), sent, letter.payload(), letter.traceparent()));
                fates.add(Fate.SAVED);
            }
        }
        if (mark.last() != SourceMark.NONE) {
            agent.markSource(ingest.source(), old ? Format6Marks.of(mark) : mark);
        }
        return new AgentAnswer.Ingested(fates, hindrance);
    }

    private static ServerAnswer.@Nullable Refused hindrance(
            Resident agent, AgentRequest.Ingest ingest, SourceMark mark, String caller) {
        if (ingest.after() > mark.last()) {
            return new ServerAnswer.Refused(
                    Problem.OUT_OF_ORDER, "position " + ingest.after() + " must be saved first");
        }
        if (!agent.sources.containsKey(ingest.source())
                && agent.sources.size() >= Limits.SOURCES
                && under(agent, caller).size() >= Limits.RESERVED_LANES) {
            return new ServerAnswer.Refused(
                    Problem.OVERLOADED,
                    agent.name + " has its limit of " + Limits.SOURCES
                            + " sources; an admin can forget unused ones with: hopmail sources AGENT --forget SOURCE --accept-repeats");
        }
        return null;
    }

    /** Whether it has a letter that would need room in the mailbox. */
    public static boolean maySave(Resident agent, AgentRequest.Ingest ingest) {
        SourceMark mark = markOf(agent, ingest.source());
        return !agent.mailbox().closed() && !ingest.letters().stream().allMatch(mark::hasPassed);
    }

    private static SourceMark markOf(Resident agent, String source) {
        return agent.sources.getOrDefault(source, SourceMark.EMPTY);
    }

    /** Obeys an order to forget, or says why it cannot. */
    static @Nullable String forget(Resident agent, String name, boolean acceptsRepeats) {
        List<String> sources = under(agent, name);
        for (String source : sources) {
            if (!acceptsRepeats && !markOf(agent, source).hasTimes()) {
                return "the records of " + source + " have no time, so a late copy of one would take effect again;"
                        + " give the source a new name, or accept repeats";
            }
        }
        for (String source : sources) {
            if (acceptsRepeats) {
                agent.forgetSource(source);
            } else {
                agent.markSource(source, markOf(agent, source).forgotten());
            }
        }
        return sources.isEmpty() ? agent.name + " has had no record of " + name : null;
    }

    private static List<String> under(Resident agent, String name) {
        return agent.sources.keySet().stream()
                .filter(new Identity(Identity.Role.SEND, name)::owns)
                .toList();
    }

    public static Answer list(Resident agent) {
        List<SourcePosition> positions = new ArrayList<>();
        agent.sources.forEach((source, mark) -> positions.add(new SourcePosition(source, mark.last(), mark.reused())));
        return new AgentAnswer.Sources(positions);
    }
}
