package dev.hopmail.bench.event;

import dev.hopmail.bench.agent.KeyedRandom;
import dev.hopmail.bench.crew.Reply;
import dev.hopmail.bench.crew.Task;
import dev.hopmail.bench.watch.Groups;
import dev.hopmail.bench.workload.WorkloadEvent;
import dev.hopmail.core.cluster.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Takes each occurrence from its start to its end. */
public final class Director {
    private static final int PROBES_PER_DEPOT = 1_000;
    private static final long REHEARSAL_MICROS = 4_000_000;
    private static final Duration COPY_WAIT = Duration.ofMinutes(5);

    private final RunContext stage;
    private final List<Occurrence> occurrences;
    private final Chooser chooser;
    private final Ambush ambush;
    private final Actions actions;
    private final Consumer<String> progress;
    private final Set<Occurrence> begun = ConcurrentHashMap.newKeySet();

    public Director(RunContext stage, List<Occurrence> occurrences, BreakerRoute breaker, Consumer<String> progress) {
        this.stage = stage;
        this.occurrences = occurrences;
        this.progress = progress;
        Roll roll = new Roll(stage.deployment());
        chooser = new Chooser(stage, roll);
        ambush = new Ambush(stage, chooser);
        actions = new Actions(stage, roll, breaker, occurrences, progress);
        stage.census().onLanding(landing -> begun.forEach(occurrence -> occurrence.saw(landing)));
    }

    /** Copies the servers' disks at time zero, if an event may need them. */
    public void saveOldDisks() throws InterruptedException {

        if (occurrences.stream()
                .map(Occurrence::event)
                .anyMatch(event -> event.disk() == WorkloadEvent.Disk.OLD
                        && event.on().kind().maySelectServers())) {
            for (long time : new long[] {-REHEARSAL_MICROS, 0}) {
                stage.board().sleepUntil(time);
                stage.crew()
                        .ask(stage.deployment().tracers(), new Task.SaveDisks(time < 0), Reply.Done.class, COPY_WAIT);
            }
        }
    }

    /** Returns once the occurrence has ended. */
    public void play(Occurrence occurrence) throws InterruptedException {
        WorkloadEvent event = occurrence.event();
        KeyedRandom dice = stage.script().dice(KeyedRandom.Purpose.EVENT, occurrence.number(), 0);
        stage.board().sleepUntil(occurrence.start());
        // Asking can take a while if a server is in trouble, so an event that needs no answer does not wait for one.
        Groups.Leaders before = event.on().kind().maySelectServers()
                ? stage.groups().refresh()
                : stage.groups().leaders();
        List<Actions.Ending> ending = new ArrayList<>();
        if (event.on().kind().awaitsHop()) {
            ambush.spring(occurrence, dice, (target, traveller) -> {
                stage.census().refresh();
                ending.add(land(occurrence, target, traveller, dice));
            });
        } else {
            stage.census().refresh();
            ending.add(land(occurrence, chooser.choose(event, dice), -1, dice));
        }
        progress.accept(event.describe() + ": " + occurrence.target().describe());
        if (!occurrence.destroys()) {
            stage.board()
                    .sleepUntil(Math.min(
                            stage.workload().duration(),
                            occurrence.landed() + event.timing().length()));
            if (!event.action().stops() && !occurrence.target().servers().isEmpty()) {
                hitDeposed(occurrence, before);
            }
            occurrence.end(stage.board().now());
        }
        ending.getFirst().run();
        if (!occurrence.destroys()) {
            stage.census().refresh();
            begun.remove(occurrence);
        }
    }

    private Actions.Ending land(Occurrence occurrence, EventTarget target, int traveller, KeyedRandom dice)
            throws InterruptedException {
        WorkloadEvent.Action action = occurrence.event().action();
        int[] hosts = stage.census().hosts();
        Groups.Leaders leaders = stage.groups().leaders();
        BitSet selected = target.hosts();
        BitSet struck = agents(agent -> selected.get(hosts[agent]) || agent == traveller);
        Set<Integer> beheaded = action.stops() ? ledBy(leaders, target.servers()) : Set.of();
        // Beforehand, since a walk over millions of agents would count as part of the recovery.
        BitSet probed = drawProbes(beheaded, hosts, dice);
        if (action.stops()) {
            draw(struck, occurrence.event().count(), dice).forEach(probed::set);
        }
        long now = stage.board().now();
        if (now >= stage.workload().duration()) {
            throw new IllegalStateException("it could not land before the end of the run");
        }
        occurrence.land(target, now);
        begun.add(occurrence);
        Actions.Ending ending = actions.begin(occurrence, dice);

        occurrence.hit(struck);
        if (action.stops()) {
            stage.outsiders().probe(occurrence.number(), occurrence.landed(), probed);
            occurrence.hit(dependants(beheaded, hosts));
        }
        return ending;
    }

    private BitSet drawProbes(Set<Integer> depots, int[] hosts, KeyedRandom dice) {
        BitSet drawn = new BitSet();
        int[] depotOf = depotsOfHosts();
        for (int depot : depots) {
            draw(agents(agent -> depotOf[hosts[agent]] == depot), PROBES_PER_DEPOT, dice)
                    .forEach(drawn::set);
        }
        return drawn;
    }

    private int[] depotsOfHosts() {
        return IntStream.range(0, stage.workload().hosts()).map(stage::depotOf).toArray();
    }

    private static List<Integer> draw(BitSet agents, int most, KeyedRandom dice) {
        List<Integer> all = agents.stream().boxed().toList();
        return all.size() <= most ? all : dice.shuffled(all).subList(0, most);
    }

    /** An action that stops nothing may still have cost a group its leader. */
    private void hitDeposed(Occurrence occurrence, Groups.Leaders before) {
        Groups.Leaders after = stage.groups().leaders();
        Set<Integer> deposed = ledBy(before, occurrence.target().servers());
        deposed.removeIf(group -> Objects.equals(after.of(group), before.of(group)));
        occurrence.hit(dependants(deposed, stage.census().hosts()));
    }

    private static Set<Integer> ledBy(Groups.Leaders leaders, List<String> servers) {
        return leaders.byGroup().keySet().stream()
                .filter(group -> servers.contains(leaders.of(group)))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** The agents whose depot or home is one of those groups. */
    private BitSet dependants(Set<Integer> groups, int[] hosts) {
        Topology topology = stage.groups().topology();
        int[] depotOf = depotsOfHosts();
        return groups.isEmpty()
                ? new BitSet()
                : agents(agent -> groups.contains(depotOf[hosts[agent]])
                        || groups.contains(topology.homeOf(stage.script().name(agent))));
    }

    private BitSet agents(IntPredicate wanted) {
        BitSet agents = new BitSet();
        IntStream.range(0, stage.workload().agents()).filter(wanted).forEach(agents::set);
        return agents;
    }
}
