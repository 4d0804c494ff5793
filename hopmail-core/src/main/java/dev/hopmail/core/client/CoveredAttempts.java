package dev.hopmail.core.client;

import dev.hopmail.client.HoldScope;
import dev.hopmail.client.HoldStatus.OpenAttempt;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.hold.HoldAnswer;
import java.util.AbstractList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The open attempts that each hold covers. One with no host may have left any, so thousands of holds share one list of those. */
final class CoveredAttempts {
    private record Question(HoldScope scope, boolean hostless, List<Integer> having, boolean complete) {}

    private final Topology topology;
    private final Map<Integer, HoldAnswer.Standing> answers;
    private final Map<Question, List<OpenAttempt>> lists = new HashMap<>();

    // By group, made when they are first needed.
    private final Map<Integer, AttemptIndex> open = new HashMap<>();
    private final Map<Integer, AttemptIndex> elsewhere = new HashMap<>();

    CoveredAttempts(Topology topology, Map<Integer, HoldAnswer.Standing> answers) {
        this.topology = topology;
        this.answers = answers;
    }

    /** By the word of the depots {@code having} the hold. Unless that is {@code complete}, also by what any knows of the others. */
    List<OpenAttempt> of(HoldScope scope, List<Integer> having, boolean complete) {
        List<OpenAttempt> located = lists.computeIfAbsent(new Question(scope, false, having, complete), this::answer);
        HoldScope anywhere = new HoldScope("", "", scope.device());
        List<OpenAttempt> hostless =
                lists.computeIfAbsent(new Question(anywhere, true, having, complete), this::answer);
        return new AbstractList<>() {
            @Override
            public OpenAttempt get(int index) {
                return index < located.size() ? located.get(index) : hostless.get(index - located.size());
            }

            @Override
            public int size() {
                return located.size() + hostless.size();
            }
        };
    }

    private List<OpenAttempt> answer(Question question) {
        Set<OpenAttempt> attempts = new LinkedHashSet<>();
        for (int depot : question.having()) {
            merge(
                    attempts,
                    covered(question, depot, open, HoldAnswer.Standing::attempts)
                            .toList());
        }
        if (!question.complete()) {
            Set<String> listed = attempts.stream().map(OpenAttempt::command).collect(Collectors.toSet());
            answers.keySet().stream()
                    .flatMap(group -> covered(question, group, elsewhere, HoldAnswer.Standing::elsewhere))
                    .filter(attempt -> !listed.contains(attempt.command()))
                    .forEach(attempts::add);
        }
        return List.copyOf(attempts);
    }

    private Stream<OpenAttempt> covered(
            Question question,
            int group,
            Map<Integer, AttemptIndex> indexes,
            Function<HoldAnswer.Standing, List<OpenAttempt>> part) {
        AttemptIndex index = indexes.computeIfAbsent(
                group, _ -> new AttemptIndex(topology, part.apply(Objects.requireNonNull(answers.get(group)))));
        return question.hostless() ? index.hostless(question.scope().device()) : index.located(question.scope());
    }

    /** A depot speaks for an agent that has just left it too, and may not know that its attempt has been given up since. */
    private static void merge(Set<OpenAttempt> listed, List<OpenAttempt> more) {
        if (more.isEmpty()) {
            return;
        }
        Set<List<String>> givenUpBefore = givenUp(listed);
        Set<List<String>> givenUpNow = givenUp(more);
        listed.removeIf(attempt -> isUnderWay(attempt) && givenUpNow.contains(placeOf(attempt)));
        more.stream()
                .filter(attempt -> !(isUnderWay(attempt) && givenUpBefore.contains(placeOf(attempt))))
                .forEach(listed::add);
    }

    /** The commands and hosts that are listed, but with no attempt under way. */
    private static Set<List<String>> givenUp(Collection<OpenAttempt> attempts) {
        Set<List<String>> places =
                attempts.stream().map(CoveredAttempts::placeOf).collect(Collectors.toCollection(HashSet::new));
        attempts.stream()
                .filter(CoveredAttempts::isUnderWay)
                .map(CoveredAttempts::placeOf)
                .forEach(places::remove);
        return places;
    }

    private static List<String> placeOf(OpenAttempt attempt) {
        return List.of(attempt.command(), attempt.host());
    }

    private static boolean isUnderWay(OpenAttempt attempt) {
        return attempt.why().equals(HoldAnswer.UNDER_WAY);
    }
}
