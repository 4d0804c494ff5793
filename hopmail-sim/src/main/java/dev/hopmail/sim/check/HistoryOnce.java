package dev.hopmail.sim.check;

import dev.hopmail.client.FeedRecord;
import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A reader ends with each committed record once, in its agent's order, apart from just those that it was told it had missed. */
public final class HistoryOnce extends Checker {
    private final Map<String, List<Long>> emitted = new TreeMap<>();
    private final Map<String, List<String>> commanded = new TreeMap<>();
    private final Set<Step.Heard> heard = new LinkedHashSet<>();
    private final Set<String> ran = new TreeSet<>();

    HistoryOnce(World world) {
        super(world);
    }

    @Override
    void turned(String agent, Step step) {
        ran.add(agent);
    }

    @Override
    void committed(String agent, Step.Deed deed) {
        if (deed instanceof Step.Emitted(long id)) {
            emitted.computeIfAbsent(agent, _ -> new ArrayList<>()).add(id);
        } else if (deed instanceof Step.Commanded command) {
            commanded.computeIfAbsent(agent, _ -> new ArrayList<>()).add(command.effect());
        } else if (deed instanceof Step.Heard outcome) {
            heard.add(outcome);
        }
    }

    public void readEmits(List<FeedRecord> rows, long missed) {
        byAgent(rows.stream(), row -> Letter.idOf(Objects.requireNonNull(row.value())))
                .forEach((agent, read) -> {
                    Set<Long> ids = Set.copyOf(read);
                    List<Long> committed = emitted.getOrDefault(agent, List.of());
                    require(
                            committed.stream().filter(ids::contains).toList().equals(read),
                            () -> agent + " emitted " + committed + ", and a reader has " + read);
                });
        long total = emitted.values().stream().mapToLong(List::size).sum();
        require(
                rows.size() + missed == total,
                () -> "of " + total + " emits a reader has " + rows.size() + ", and was told that it missed " + missed);
    }

    public void readCommands(List<FeedRecord> rows) {
        Map<String, List<String>> recorded =
                byAgent(rows.stream().filter(row -> row.topic().equals("recorded")), row -> row.detail("id"));
        require(recorded.equals(commanded), () -> "the commands were " + commanded + ", and a reader has " + recorded);
        Map<String, String> stories = new TreeMap<>();
        rows.forEach(
                row -> stories.merge(row.detail("id"), row.topic() + ":" + row.detail("status") + " ", String::concat));
        stories.forEach((id, story) -> require(
                story.matches(
                        "recorded: (ended:(confirmed|refused|expired)|ended:unknown resolved:(confirmed|refused)) "),
                () -> "the records of " + id + " are " + story));
        heard.forEach(outcome -> require(
                stories.getOrDefault(outcome.effect(), "")
                        .contains(outcome.status().name().toLowerCase(Locale.ROOT)),
                () -> "no record agrees with " + outcome));
    }

    public void readAgents(List<FeedRecord> rows, Predicate<String> retired) {
        Map<String, List<String>> lives =
                byAgent(rows.stream().filter(row -> !row.topic().equals("returned")), FeedRecord::topic);
        for (String agent : ran) {
            List<String> life = retired.test(agent) ? List.of("created", "retired") : List.of("created");
            require(
                    life.equals(lives.get(agent)),
                    () -> agent + " was " + life + ", and a reader has " + lives.get(agent));
        }
    }

    private static <T> Map<String, List<T>> byAgent(Stream<FeedRecord> rows, Function<FeedRecord, T> part) {
        return rows.collect(
                Collectors.groupingBy(FeedRecord::agent, TreeMap::new, Collectors.mapping(part, Collectors.toList())));
    }
}
