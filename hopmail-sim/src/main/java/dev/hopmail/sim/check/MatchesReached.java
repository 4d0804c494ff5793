package dev.hopmail.sim.check;

import dev.hopmail.client.Broadcast;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.node.Observer;
import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * A search or a broadcast reaches each agent that matches throughout the call, none that never does, and none twice. A broadcast
 * reaches all of those or nobody, and its counts are true.
 */
public final class MatchesReached extends Checker implements Observer {
    private static final Codec<Note> NOTES = Codec.of(Note.class);

    /** What an agent says of a turn: its tag afterwards, and the id of the broadcast that it handled. Either may be empty. */
    public record Note(String tag, String heard, boolean retires) {
        public byte[] encode() {
            return NOTES.encode(this);
        }
    }

    /** Who has had a tag from the start of a call until its answer. */
    public static final class Span {
        private final String tag;
        private final Set<String> always = new TreeSet<>();
        private final Set<String> ever = new TreeSet<>();
        private final Set<String> hearers = new TreeSet<>();

        private Span(String tag) {
            this.tag = tag;
        }
    }

    private final Map<String, String> tags = new HashMap<>();
    private final Map<String, Long> turns = new HashMap<>();
    private final Set<String> retired = new HashSet<>();
    private final List<Span> open = new ArrayList<>();
    private final Map<String, Span> broadcasts = new HashMap<>();

    public MatchesReached(World world) {
        super(world);
    }

    @Override
    public void turnCommitted(String agent, long incarnation, long turn, String host, byte[] bytes) {
        if (bytes.length == 0 || turn <= turns.getOrDefault(agent, 0L)) {
            return;
        }
        turns.put(agent, turn);
        Note note = NOTES.decode(bytes);
        tags.put(agent, note.tag());
        for (Span span : open) {
            var _ = span.tag.equals(note.tag()) ? span.ever.add(agent) : span.always.remove(agent);
        }
        if (note.retires()) {
            retired.add(agent);
        }
        if (!note.heard().isEmpty()) {
            require(spanOf(note.heard()).hearers.add(agent), () -> agent + " handled " + note.heard() + " twice");
        }
    }

    private Span spanOf(String id) {
        return Objects.requireNonNull(broadcasts.get(id));
    }

    public Span searchBegins(String tag) {
        Span span = new Span(tag);
        tags.keySet().stream().filter(agent -> tag.equals(tags.get(agent))).forEach(span.always::add);
        span.ever.addAll(span.always);
        open.add(span);
        return span;
    }

    public void found(Span span, List<String> names) {
        open.remove(span);
        require(List.copyOf(new TreeSet<>(names)).equals(names), () -> "not in order and once each: " + names);
        judge("a search", span, names);
    }

    public void broadcastBegins(String id, String tag) {
        broadcasts.put(id, searchBegins(tag));
    }

    public void acknowledged(String id) {
        open.remove(spanOf(id));
    }

    /** Once all mail has been handled, for the first answer that said that it was done. */
    public void wasDone(Broadcast told) {
        Span span = spanOf(told.id());
        judge(told.id(), span, span.hearers);
        require(
                told.sent() == told.receivers() && told.sent() - told.returned() == span.hearers.size(),
                () -> told + " was handled by " + span.hearers);
    }

    public void wasNeverMade(String id) {
        require(spanOf(id).hearers.isEmpty(), () -> id + " does not exist, but reached " + spanOf(id).hearers);
    }

    private void judge(String what, Span span, Collection<String> reached) {
        for (String agent : span.always) {
            require(reached.contains(agent) || retired.contains(agent), () -> what + " missed " + agent);
        }
        for (String agent : reached) {
            require(span.ever.contains(agent), () -> what + " reached " + agent + ", which never matched");
        }
    }
}
