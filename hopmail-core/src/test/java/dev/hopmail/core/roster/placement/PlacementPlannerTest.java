package dev.hopmail.core.roster.placement;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.cluster.ClusterMap.Group;
import dev.hopmail.core.cluster.Layout;
import dev.hopmail.core.cluster.Machine;
import dev.hopmail.core.cluster.Placement;
import dev.hopmail.core.cluster.Planner;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.roster.placement.PlacementPlanner.Plan;
import dev.hopmail.core.roster.placement.PlacementPlanner.Step;
import dev.hopmail.core.roster.state.Balance;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The planner's choices for 200 servers and 20,000 hosts in five regions, laid out as {@code init} would. */
final class PlacementPlannerTest {
    private static final long MILLI = 1_000_000;
    private static final long LONG_AGO = MINUTES.toNanos(30);
    private static final Topology GRID = new Topology(Planner.across(
            "grid",
            IntStream.range(0, 205)
                    .mapToObj(
                            i -> new Machine("m" + i, "m" + i, "region-" + i % 5, i < 200 ? 0 : 4_000, i < 200 ? 1 : 0))
                    .toList(),
            7400,
            Layout.DEFAULT.withGroupSize(4),
            List.of()));

    private final Balance balance = new Balance();
    private final Map<String, Long> delays = new HashMap<>();
    private final Set<String> resting = new HashSet<>();
    private final Map<Integer, Survey.Depot> depots = new TreeMap<>();
    private final Map<String, Long> hostWork = new HashMap<>();
    private final Map<String, Long> probes = new HashMap<>();
    private long abroadNanos = 20 * MILLI;
    private final Set<String> cold = new HashSet<>();
    private final Map<String, Long> stolen = new HashMap<>();
    private final Map<String, Long> stolenNow = new HashMap<>();
    private final Map<String, List<Integer>> strays = new HashMap<>();
    private final Map<String, Long> stolenLatest = new HashMap<>();
    private final Map<Integer, Long> lateMillis = new HashMap<>();
    private final Map<Integer, Long> settledAges = new HashMap<>();
    private final Set<String> weak = new HashSet<>();
    private boolean falling;
    private boolean chronic = true;
    private Topology topology = GRID;
    private long steadyNanos = LONG_AGO;

    PlacementPlannerTest() {
        GRID.map().servers().forEach(server -> delays.put(server.name(), 2 * MILLI));
        GRID.depots().forEach(depot -> report(depot, 30, Survey.NEVER));
        GRID.map().hosts().forEach(host -> hostWork.put(host.name(), 10L));
    }

    private void report(int depot, int busy, long outageAge) {
        int hotReports = busy >= HostMoves.HOT ? HostMoves.HOT_REPORTS : 0;
        depots.put(
                depot,
                new Survey.Depot(
                        true,
                        busy,
                        false,
                        lateMillis.getOrDefault(depot, 10L),
                        falling && lateMillis.containsKey(depot),
                        outageAge == 0,
                        GRID.district(depot).stream()
                                .mapToLong(host -> hostWork.getOrDefault(host.name(), 10L))
                                .sum(),
                        1_000,
                        hotReports,
                        LONG_AGO,
                        Survey.NEVER,
                        outageAge,
                        outageAge,
                        Survey.NEVER,
                        Survey.NEVER));
    }

    private void late(int depot, int busy) {
        lateMillis.put(depot, 500L);
        report(depot, busy, Survey.NEVER);
    }

    /** Its first member dies, and one that leads another depot is elected. */
    private void stray(int depot) {
        String crowded = GRID.members(depot).stream()
                .skip(1)
                .filter(depotLeaders()::contains)
                .findAny()
                .orElseThrow();
        strays.put(crowded, List.of(depot));
        delays.remove(first(depot));
    }

    private Survey survey() {
        Map<String, Survey.Server> servers = new TreeMap<>();
        delays.forEach((name, nanos) -> servers.put(
                name,
                new Survey.Server(
                        nanos,
                        nanos,
                        nanos,
                        nanos,
                        chronic ? nanos : 0,
                        probes.getOrDefault(name, MILLI),
                        stolen.getOrDefault(name, 0L),
                        stolenNow.getOrDefault(name, stolen.getOrDefault(name, 0L)),
                        stolenLatest.getOrDefault(name, stolenNow.getOrDefault(name, stolen.getOrDefault(name, 0L))),
                        cold.contains(name),
                        "",
                        0,
                        abroadNanos,
                        abroadNanos,
                        strays.getOrDefault(name, List.of()),
                        resting.contains(name),
                        false,
                        weak.contains(name) ? "it stays behind" : "",
                        Set.of(),
                        false)));
        Set<Integer> formed = topology.map().groups().stream().map(Group::id).collect(Collectors.toSet());
        return new Survey(
                topology, balance, servers, depots, hostWork, Set.of(), formed, Map.of(), settledAges, steadyNanos);
    }

    private Plan plan() {
        return PlacementPlanner.plan(survey(), true);
    }

    /** Carries out rounds until one changes no group, and gives each round's steps. */
    private List<List<Step>> settle() {
        List<List<Step>> rounds = new ArrayList<>();
        for (List<Step> steps = plan().steps(); !steps.isEmpty(); steps = plan().steps()) {
            rounds.add(steps);
            assertThat(rounds).hasSizeLessThan(30);
            List<Group> changed =
                    steps.stream().map(step -> step.next().settled()).toList();
            List<Group> before = topology.map().groups();
            topology = topology.edited(topology.map().withLists(List.of(), changed, List.of(), List.of(), List.of()));
            Placement.check(topology.map(), changed, before, Set.of());
            steps.stream()
                    .filter(step -> step.owed() != null)
                    .forEach(step -> balance.displaced.compute(
                            step.next().id(), (_, _) -> "".equals(step.owed()) ? null : step.owed()));
        }
        return rounds;
    }

    /** Begins that group's step of the next round, in which no other depot moves. */
    private Step take(int group) {
        List<Step> steps = plan().steps().stream()
                .filter(step -> GRID.depots().contains(step.next().id()))
                .toList();
        assertThat(steps).singleElement().matches(step -> step.next().id() == group);
        Step step = steps.getFirst();
        topology = topology.edited(
                topology.map().withLists(List.of(), List.of(step.next()), List.of(), List.of(), List.of()));
        balance.displaced.compute(group, (_, _) -> "".equals(step.owed()) ? null : step.owed());
        return step;
    }

    private String first(int group) {
        return topology.members(group).getFirst();
    }

    private List<String> depotLeaders() {
        return topology.depots().stream().map(this::first).toList();
    }

    @Test
    void aFleetAsItWasLaidOutNeedsNoMove() {
        assertThat(plan()).isEqualTo(new Plan(List.of(), HostMoves.Batch.NONE));
    }

    @Test
    void nothingMovesWhenAllAreSlow() {
        delays.replaceAll((name, _) -> (60 + Math.floorMod(name.hashCode(), 30)) * MILLI);

        assertThat(plan().steps()).isEmpty();
    }

    /** Each server leads a depot, so none has room for the one that does most of the work. */
    @ParameterizedTest
    @CsvSource({"3, 35, true", "5, 35, true", "3, 7.5, false"})
    void aSmallClustersBusiestDepotLeavesAGrosslySlowServerThoughNoOtherHasRoom(
            int servers, double millis, boolean leaves) {
        topology = new Topology(Planner.across(
                "small",
                IntStream.range(0, 2 * servers)
                        .mapToObj(i -> new Machine(
                                "m" + i, "m" + i, "region-" + i % servers, i < servers ? 0 : 2, i < servers ? 1 : 0))
                        .toList(),
                7400,
                Layout.DEFAULT,
                List.of()));
        abroadNanos = 2 * MILLI;
        int depot = topology.depots().getFirst();
        String slow = first(depot);
        depots.clear();
        report(depot, 30, Survey.NEVER);
        delays.clear();
        topology.map().servers().forEach(server -> delays.put(server.name(), 2 * MILLI));
        delays.put(slow, (long) (millis * MILLI));
        assertThat(depotLeaders()).containsExactlyInAnyOrderElementsOf(delays.keySet());

        settle();

        assertThat(!first(depot).equals(slow)).isEqualTo(leaves);
    }

    @Test
    void nothingMovesUntilMostServersAreMeasured() {
        IntStream.range(80, 200).forEach(i -> delays.put("server-" + i, Survey.UNMEASURED));
        delays.put(first(GRID.depots().getFirst()), 50 * MILLI);

        assertThat(plan().steps()).isEmpty();
    }

    /** The figures are those of two runs of {@code grid.toml} on shared machines. */
    @ParameterizedTest
    @CsvSource({"1, 4", "2, 24"})
    void onRealMachinesTheSlowestLeadNothingAndNobodyLeadsTwoDepots(int run, int slowServers) throws IOException {
        abroadNanos = 0;
        try (InputStream figures =
                Objects.requireNonNull(getClass().getResourceAsStream("/placement/grid-run-" + run + ".csv"))) {
            new String(figures.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .skip(1)
                    .map(line -> line.split(",", -1))
                    .forEach(row -> delays.put(row[0], (long) (Double.parseDouble(row[2]) * MILLI)));
        }
        List<String> slow =
                delays.keySet().stream().filter(new Standings(survey())::slow).toList();

        assertThat(settle()).hasSizeLessThan(12);

        assertThat(slow).hasSize(slowServers);
        assertThat(topology.map().groups())
                .noneMatch(group -> slow.contains(group.members().getFirst()));
        assertThat(depotLeaders()).doesNotHaveDuplicates();
    }

    @Test
    void aRoundKeepsToItsBudgetAndAfterwardsEveryDepotHasAnIdleHeirAgain() {
        GRID.depots().stream().filter(depot -> depot % 8 == 0).forEach(depot -> delays.put(first(depot), 30 * MILLI));

        List<List<Step>> rounds = settle();

        assertThat(rounds)
                .allMatch(steps -> steps.size() <= 25
                        && steps.stream().filter(Step::copies).count() <= 12);
        List<String> leaders = depotLeaders();
        assertThat(leaders).doesNotHaveDuplicates();
        assertThat(topology.depots()).allMatch(depot -> topology.regionOf(depot).equals(GRID.regionOf(depot)));
        assertThat(topology.depots())
                .map(depot -> topology.members(depot).get(1))
                .noneMatch(heir -> leaders.contains(heir) || delays.get(heir) > 2 * MILLI);
        assertThat(topology.depots())
                .map(depot -> List.of(
                        topology.regionOf(depot), topology.members(depot).get(1)))
                .doesNotHaveDuplicates();
    }

    @Test
    void aServerThatLooksQuickSinceItWasRelievedIsNotGivenALead() {
        int depot = GRID.depots().getFirst();
        String heir = GRID.members(depot).get(1);
        delays.put(first(depot), 30 * MILLI);
        assertThat(plan().steps()).singleElement().matches(step -> step.to().equals(heir));

        resting.add(heir);

        assertThat(plan().steps()).singleElement().matches(step -> !step.to().equals(heir));
    }

    @Test
    void slownessThatMayPassMovesLeadersButNoMembers() {
        chronic = false;
        GRID.map().groups().forEach(group -> settledAges.put(group.id(), MINUTES.toNanos(1)));
        abroadNanos = 0;
        delays.replaceAll((_, _) -> 6 * MILLI);
        IntStream.range(0, 25).forEach(i -> delays.put("server-" + 8 * i, 15 * MILLI));
        IntStream.range(0, 25).forEach(i -> resting.add("server-" + 8 * i));

        assertThat(settle().stream().flatMap(List::stream))
                .isNotEmpty()
                .filteredOn(Step::copies)
                .isEmpty();
    }

    @Test
    void theSlowestProcessorsInheritNoDepotsAndLoseOnlyThoseWhoseMailIsLate() {
        IntStream.range(0, 15).forEach(i -> probes.put("server-" + 13 * i, 2 * MILLI));
        List<String> before = depotLeaders();
        settle();
        assertThat(depotLeaders()).isEqualTo(before);

        GRID.depots().stream().filter(depot -> probes.containsKey(first(depot))).forEach(depot -> late(depot, 30));
        settle();

        assertThat(depotLeaders()).doesNotHaveDuplicates().noneMatch(probes::containsKey);
        assertThat(topology.depots())
                .noneMatch(depot -> probes.containsKey(topology.members(depot).get(1)));
    }

    @Test
    void lateMailAndOneReportOfWithheldTimeMoveALeaderBetweenRoundsButNeitherDoesAlone() {
        abroadNanos = 0;
        int depot = GRID.depots().getFirst();
        late(depot, 30);
        assertThat(plan().steps()).isEmpty();

        stolenLatest.put(first(depot), 20L);
        assertThat(PlacementPlanner.plan(survey(), false).steps())
                .singleElement()
                .matches(step -> step.to().equals(GRID.members(depot).get(1)));

        lateMillis.clear();
        report(depot, 30, Survey.NEVER);
        assertThat(plan().steps()).isEmpty();
    }

    @Test
    void anHeirThatHasJustBegunToStarveIsPassedOver() {
        int depot = GRID.depots().getFirst();
        stolenNow.put(first(depot), 40L);
        stolenLatest.put(GRID.members(depot).get(1), 35L);

        assertThat(plan().steps())
                .filteredOn(step -> step.next().id() == depot)
                .singleElement()
                .matches(step -> !step.to().equals(GRID.members(depot).get(1)));
    }

    @Test
    void aDepotWhoseBacklogIsFallingStaysUnlessItSharesItsServer() {
        int depot = GRID.depots().getFirst();
        falling = true;
        late(depot, 95);
        probes.put(first(depot), 2 * MILLI);
        stolenNow.put(first(depot), 30L);
        assertThat(plan().steps()).noneMatch(step -> step.next().id() == depot);
        assertThat(plan().hosts().moves()).isEmpty();

        stray(depot);

        assertThat(plan().steps()).anyMatch(step -> step.next().id() == depot && !step.copies());
    }

    @Test
    void aDepotWhoseHostsAreDarkStaysWhereItWasElected() {
        int depot = GRID.depots().getFirst();
        stray(depot);
        report(depot, 5, 0);

        assertThat(plan().steps()).noneMatch(step -> step.action().equals(Step.LEADER));
    }

    @Test
    void aNewMemberThatIsLateInTakingTheLeadIsNotReplaced() {
        abroadNanos = 0;
        int depot = GRID.depots().getFirst();
        long delay = delays.get(first(depot));
        stray(depot);
        delays.put(first(depot), delay);
        cold.add(GRID.members(depot).get(1));
        settledAges.put(depot, 12_000 * MILLI);

        assertThat(plan().steps()).noneMatch(step -> step.next().id() == depot && step.copies());
    }

    @Test
    void aServerThatStaysBehindIsNotShunnedForBeingColdOrForWithheldTime() {
        String heir = GRID.members(GRID.depots().getFirst()).get(1);
        weak.add(heir);
        assertThat(plan().steps()).anyMatch(step -> step.action().equals(Balance.WEAK_MOVE));

        stolenNow.put(heir, 40L);
        assertThat(plan().steps())
                .anyMatch(step -> step.next().leaving().contains(heir))
                .noneMatch(step -> step.action().equals(Balance.WEAK_MOVE));

        stolenNow.clear();
        cold.addAll(delays.keySet());
        assertThat(plan().steps()).noneMatch(Step::copies);
    }

    /** As on real machines, whose probe was ordinary. */
    @Test
    void aNewLeaderThatIsSlowAtItsTurnsIsLeftAtOnceEvenDuringARescue() {
        abroadNanos = 0;
        int depot = GRID.depots().getFirst();
        GRID.depots().forEach(each -> report(each, 55, Survey.NEVER));
        report(GRID.depots().getLast(), 5, 0);
        report(depot, 94, Survey.NEVER);
        settledAges.put(depot, 4_000 * MILLI);
        delays.remove(GRID.members(depot).get(1));

        assertThat(PlacementPlanner.plan(survey(), false).steps())
                .singleElement()
                .matches(step -> step.next().id() == depot && !step.copies());
    }

    @Test
    void aStarvedDepotStopsOverAtAnotherLeaderOnlyOnceItsMailIsLate() {
        abroadNanos = 0;
        int depot = GRID.depots().getFirst();
        GRID.members(depot).subList(0, 2).forEach(name -> stolenNow.put(name, 40L));

        assertThat(plan().steps())
                .filteredOn(step -> step.next().id() == depot)
                .isNotEmpty()
                .noneMatch(step -> depotLeaders().contains(step.to()));

        late(depot, 45);

        assertThat(plan().steps())
                .filteredOn(step -> step.next().id() == depot)
                .singleElement()
                .matches(step -> depotLeaders().contains(step.to()));
    }

    @Test
    void afterABlackStartNoDepotStopsOverAtAnotherLeader() {
        abroadNanos = 0;
        cold.addAll(delays.keySet());
        int depot = GRID.depots().getFirst();
        GRID.members(depot).subList(0, 2).forEach(name -> stolenNow.put(name, 30L));
        late(depot, 45);

        assertThat(plan().steps())
                .filteredOn(step -> step.next().id() == depot)
                .noneMatch(step -> depotLeaders().contains(step.to()));
    }

    @Test
    void aHomeMakesWayForADepotThatComesToItsServer() {
        abroadNanos = 0;
        GRID.depots().stream().filter(id -> id % 10 == 0).forEach(depot -> stolenNow.put(first(depot), 50L));

        settle();

        assertThat(topology.homes()).map(this::first).doesNotContainAnyElementsOf(depotLeaders());
    }

    @Test
    void aLateDepotThatSharesItsServerGetsANewMemberInPlaceOfADarkOne() {
        abroadNanos = 0;
        steadyNanos = 0;
        int depot = GRID.depots().getFirst();
        List<String> members = GRID.members(depot);
        int guest = GRID.depots().stream()
                .filter(id -> id != depot && GRID.members(id).contains(first(depot)))
                .findAny()
                .orElseThrow();
        strays.put(first(depot), List.of(depot, guest));
        GRID.members(guest).stream().filter(name -> !name.equals(first(depot))).forEach(cold::add);
        cold.addAll(members.subList(2, 4));
        delays.remove(members.get(1));
        assertThat(plan().steps()).noneMatch(step -> step.next().id() == depot);

        late(depot, 95);

        assertThat(plan().steps())
                .anyMatch(step ->
                        step.next().id() == depot && step.next().leaving().equals(List.of(members.get(1))));
    }

    @Test
    void depotsLeaveMachinesWhoseTimeIsWithheldUnlessAllAre() {
        delays.keySet().forEach(name -> stolen.put(name, 35L));
        assertThat(plan().steps()).isEmpty();

        IntStream.range(0, 200).forEach(i -> stolen.put("server-" + i, i % 9 == 0 ? 35L : i % 9 == 1 ? 22L : 10L));
        List<String> before = depotLeaders();
        settle();

        assertThat(depotLeaders())
                .doesNotHaveDuplicates()
                .allMatch(name -> stolen.get(name) <= (before.contains(name) ? 22 : 10));
    }

    @Test
    void manyStarvedLeadersAreLeftInOneRoundAndEachDepotEndsOnAServerOfItsOwn() {
        abroadNanos = 0;
        List<Integer> struck = GRID.depots().stream().filter(id -> id % 14 == 0).toList();
        struck.forEach(depot -> GRID.members(depot).subList(0, 2).forEach(name -> stolenNow.put(name, 50L)));
        struck.forEach(depot -> late(depot, 45));

        List<List<Step>> rounds = settle();

        assertThat(rounds.getFirst())
                .filteredOn(step -> GRID.depots().contains(step.next().id()))
                .hasSameSizeAs(struck)
                .noneMatch(step -> step.next().joining().contains(step.to()));
        assertThat(depotLeaders()).doesNotHaveDuplicates().noneMatch(stolenNow::containsKey);
    }

    @Test
    void aShelterKeepsItsOwnDepotWhileItMakesTheCopyUnlessTheNewcomerDies() {
        abroadNanos = 0;
        int depot = GRID.depots().getFirst();
        GRID.members(depot).subList(0, 2).forEach(name -> stolenNow.put(name, 50L));
        late(depot, 45);
        Step stopover = take(depot);
        strays.put(stopover.to(), List.of(depot));
        String newcomer = take(depot).next().joining().getFirst();
        int own = GRID.depots().stream()
                .filter(id -> GRID.members(id).getFirst().equals(stopover.to()))
                .findAny()
                .orElseThrow();
        report(own, 80, Survey.NEVER);
        assertThat(plan().steps()).noneMatch(step -> step.next().id() == own);

        delays.remove(newcomer);

        assertThat(plan().steps())
                .anyMatch(step -> step.next().id() == own && step.from().equals(stopover.to()));
    }

    @Test
    void aServerIsBarredForSlowTurnsButNotForWithheldTime() {
        int depot = GRID.depots().getFirst();
        report(depot, 90, Survey.NEVER);
        stolen.put(first(depot), 35L);
        assertThat(plan().steps()).singleElement().matches(step -> step.blame() == PlacementPlanner.Blame.SLOW);

        stolen.clear();
        assertThat(plan().steps()).singleElement().matches(step -> step.blame() == PlacementPlanner.Blame.OVERLOADED);
    }

    @Test
    void aDepotThatStraysToAnotherDepotsServerIsMovedOnAtOnce() {
        steadyNanos = 0;
        int depot = GRID.depots().getFirst();
        stray(depot);

        assertThat(plan().steps())
                .singleElement()
                .matches(step -> step.next().id() == depot
                        && !step.copies()
                        && !depotLeaders().contains(step.to()));
    }

    @Test
    void nothingMovesWhereManyProcessorsAreSlowAndStillKeepUp() {
        IntStream.range(0, 200).forEach(i -> probes.put("server-" + i, i % 3 == 0 ? 2 * MILLI : MILLI));

        assertThat(plan().steps()).isEmpty();
    }

    /** The heir's half-speed processor is a common one. */
    @ParameterizedTest
    @CsvSource({"2, true", "1, false"})
    void aDepotLeavesASlowLineOnlyForAProcessorThatIsAboutAsFast(long ownMillis, boolean toTheHeir) {
        int depot = GRID.depots().getFirst();
        String heir = GRID.members(depot).get(1);
        IntStream.range(0, 70).forEach(i -> probes.put("server-" + 2 * i, 2 * MILLI));
        probes.put(heir, 2 * MILLI);
        probes.put(first(depot), ownMillis * MILLI);
        delays.put(first(depot), 30 * MILLI);

        assertThat(plan().steps()).singleElement().matches(step -> step.to().equals(heir) == toTheHeir);
    }

    @Test
    void aServerThatHasJustStartedIsGivenNoLead() {
        int depot = GRID.depots().getFirst();
        String heir = GRID.members(depot).get(1);
        cold.add(heir);
        delays.put(first(depot), 30 * MILLI);

        assertThat(plan().steps()).singleElement().matches(step -> !step.to().equals(heir));
    }

    @Test
    void inAColdFleetOnlyAServerThatIsFarWorseIsRelieved() {
        cold.addAll(delays.keySet());
        delays.replaceAll((_, _) -> 10 * MILLI);
        String farWorse = first(GRID.depots().getFirst());
        delays.put(farWorse, 50 * MILLI);
        delays.put(first(GRID.depots().getLast()), 30 * MILLI);

        assertThat(plan().steps()).isNotEmpty().allMatch(step -> step.from().equals(farWorse));
    }

    @Test
    void noMemberIsCopiedToRestoreHeirsJustAfterAnOutage() {
        GRID.depots().stream()
                .limit(10)
                .forEach(depot -> delays.put(GRID.members(depot).get(1), 30 * MILLI));
        steadyNanos = 0;
        assertThat(settle().stream().flatMap(List::stream))
                .noneMatch(step -> step.copies() && step.why().endsWith("take over"));

        steadyNanos = LONG_AGO;
        assertThat(plan().steps()).anyMatch(Step::copies);
    }

    @Test
    void noHostIsShedIntoDistrictsWhoseAgentsAreStillAway() {
        int hot = GRID.depots().getFirst();
        GRID.district(hot).forEach(host -> hostWork.put(host.name(), 40L));
        for (int depot : GRID.depots()) {
            boolean wasDark = GRID.regionOf(depot).equals("region-4");
            report(depot, depot == hot ? 95 : wasDark ? 5 : 60, wasDark ? MINUTES.toNanos(1) : Survey.NEVER);
        }
        assertThat(plan().hosts().moves()).isEmpty();

        GRID.depots().stream()
                .filter(depot -> GRID.regionOf(depot).equals("region-4"))
                .forEach(depot -> report(depot, 5, LONG_AGO));
        assertThat(plan().hosts().moves()).isNotEmpty();
    }

    @Test
    void noHostIsShedWhileADarkDistrictsAgentsAreBeingRescued() {
        int hot = GRID.depots().getFirst();
        GRID.district(hot).forEach(host -> hostWork.put(host.name(), 40L));
        report(hot, 95, Survey.NEVER);
        report(GRID.depots().getLast(), 5, 0);
        assertThat(plan().hosts().moves()).isEmpty();

        report(GRID.depots().getLast(), 5, MINUTES.toNanos(1));
        assertThat(plan().hosts().moves()).isNotEmpty();
    }
}
