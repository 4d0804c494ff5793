package dev.hopmail.bridges;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps two uses of one topic from sharing a source's name. An agent has one mark for each name, so it would take one use's
 * records for repeats of the other's. The roster has a note for each use, in numbered places.
 */
final class Uses {
    /** The filter of a use whose sources' names do not depend on their topics. */
    static final String ALL_TOPICS = "#";

    private static final int MOST_KEPT_CHARS = 32;
    private static final int MOST_FILTER_CHARS = 200;

    /**
     * @param progress a digest of the group or client id that noted it
     * @param head what each of its agents' names begins with. It ends in a brace if that is the whole name
     * @param tail likewise what each ends with
     * @param filters match all its topics, and perhaps more. A use that has been replaced has none
     */
    private record Use(String owner, String progress, String head, String tail, List<String> filters) {
        static Use of(String note) {
            List<String> lines = List.of(note.split("\n", -1));
            return new Use(lines.get(0), lines.get(1), lines.get(2), lines.get(3), lines.subList(4, lines.size()));
        }

        String note() {
            return Stream.concat(Stream.of(owner, progress, head, tail), filters.stream())
                    .collect(Collectors.joining("\n"));
        }

        boolean mayMeet(Use other) {
            return (head.startsWith(other.head) || other.head.startsWith(head))
                    && (tail.endsWith(other.tail) || other.tail.endsWith(tail))
                    && filters.stream()
                            .anyMatch(own -> other.filters.stream()
                                    .anyMatch(its -> own.equals(its) || MqttBridge.overlap(own, its)));
        }

        Use ended() {
            return new Use(owner, progress, head, tail, List.of());
        }

        Use covering(Use other) {
            return new Use(
                    owner,
                    filters.isEmpty() ? other.progress : progress,
                    head,
                    tail,
                    kept(Stream.concat(filters.stream(), other.filters.stream()).toList()));
        }
    }

    private final RosterNotes roster;
    private final Owner owner;
    private final String head;
    private final String tail;

    Uses(RosterNotes roster, Owner owner, String agentTemplate) {
        this.roster = roster;
        this.owner = owner;
        String start = (agentTemplate + "{").substring(0, (agentTemplate + "{").indexOf('{'));
        boolean constant = start.equals(agentTemplate);
        String begins = constant ? start + "{" : start;
        String ends = constant ? "}" + start : agentTemplate.substring(agentTemplate.lastIndexOf('}') + 1);
        head = begins.substring(0, Math.min(begins.length(), MOST_KEPT_CHARS));
        tail = ends.substring(Math.max(0, ends.length() - MOST_KEPT_CHARS));
    }

    /** Those that no other covers, or one that covers them all if they would not fit in a note. */
    private static List<String> kept(List<String> filters) {
        List<String> distinct = filters.stream()
                .filter(filter -> filters.stream()
                        .noneMatch(wide -> !wide.equals(filter)
                                && wide.endsWith(ALL_TOPICS)
                                && filter.startsWith(wide.substring(0, wide.length() - 1))))
                .distinct()
                .toList();
        return String.join("\n", distinct).length() <= MOST_FILTER_CHARS
                ? distinct
                : List.of(distinct.stream().reduce(distinct.getFirst(), Uses::widened));
    }

    /** An MQTT filter that matches all that either does. */
    private static String widened(String one, String other) {
        int same = 0;
        for (int i = 0; i < Math.min(MOST_KEPT_CHARS, Math.min(one.length(), other.length())); i++) {
            if (one.charAt(i) != other.charAt(i)) {
                break;
            }
            same = one.charAt(i) == '/' ? i + 1 : same;
        }
        return one.substring(0, same) + ALL_TOPICS;
    }

    /**
     * Notes this use, or refuses it if another could send one of its agents records under the same names.
     *
     * @param naming differs between uses whose sources' names cannot be the same
     * @param progress its group or client id
     */
    void claim(String naming, String progress, List<String> filters) throws IOException, InterruptedException {
        enter(naming, progress, filters, true);
    }

    /** Refuses it as {@link #claim} would, and notes nothing. */
    void check(String naming, String progress, List<String> filters) throws IOException, InterruptedException {
        enter(naming, progress, filters, false);
    }

    private void enter(String naming, String progress, List<String> filters, boolean notes)
            throws IOException, InterruptedException {
        String keys = "uses/" + Owner.digest(List.of(naming)) + "/";
        Use mine = new Use(owner.id(), Owner.digest(List.of(progress)), head, tail, kept(filters));
        while (true) {
            List<Use> uses = new ArrayList<>();
            for (String note = roster.get(keys + 0); !note.isEmpty(); note = roster.get(keys + uses.size())) {
                uses.add(Use.of(note));
            }
            endReplaced(keys, mine, uses, notes);
            int place = (int) uses.stream()
                    .takeWhile(use -> !owner.hasFeedsOf(use.owner()))
                    .count();
            Use before = place < uses.size() ? uses.remove(place) : null;
            Use next = before == null ? mine : before.covering(mine);
            if (next.equals(before)) {
                return;
            }
            refuseIfAnyMeets(
                    mine,
                    uses.stream()
                            .filter(use -> before == null || !before.mayMeet(use))
                            .toList());
            String expected = before == null ? "" : before.note();
            if (!notes
                    || RosterNotes.await(roster.swap(keys + place, expected, next.note()))
                            .equals(next.note())) {
                return;
            }
        }
    }

    /** The use that had this one's group or client id no longer runs, so it is checked afresh if it comes back. */
    private void endReplaced(String keys, Use mine, List<Use> uses, boolean notes) throws InterruptedException {
        for (int place = 0; place < uses.size(); place++) {
            Use use = uses.get(place);
            if (use.progress().equals(mine.progress())
                    && owner.takesOver(use.owner())
                    && !owner.hasFeedsOf(use.owner())) {
                uses.set(
                        place,
                        notes
                                ? Use.of(RosterNotes.await(roster.swap(
                                        keys + place, use.note(), use.ended().note())))
                                : use.ended());
            }
        }
    }

    private void refuseIfAnyMeets(Use mine, List<Use> others) throws IOException {
        List<String> met = others.stream().filter(mine::mayMeet).map(Use::owner).toList();
        if (!met.stream().allMatch(owner::takesOver)) {
            throw new IOException("a bridge with other templates has read the same topic under the name "
                    + owner.prefix() + ", and an agent that gets records from both would take some for repeats."
                    + " Give this one a name of its own, as in --source-prefix " + owner.prefix() + "/second."
                    + " If it replaces the other, or no agent gets records from both, give --take-over "
                    + Stream.concat(
                                    Stream.ofNullable(owner.predecessor()),
                                    met.stream().filter(id -> !owner.takesOver(id)))
                            .collect(Collectors.joining(",")));
        }
    }
}
