package dev.hopmail.bench.event;

import dev.hopmail.bench.agent.KeyedRandom;
import dev.hopmail.bench.agent.Naming;
import dev.hopmail.bench.workload.Selector;
import dev.hopmail.bench.workload.WorkloadEvent;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Resolves selectors, other than those that wait for a hop. */
final class Chooser {
    private final RunContext stage;
    private final Roll roll;

    Chooser(RunContext stage, Roll roll) {
        this.stage = stage;
        this.roll = roll;
    }

    EventTarget choose(WorkloadEvent event, KeyedRandom dice) throws InterruptedException {
        if (event.action() == WorkloadEvent.Action.BACKUP) {
            return new EventTarget(List.of(), "it hits nobody");
        }
        EventTarget selected = select(event, dice);
        if (event.action() == WorkloadEvent.Action.ADD_SERVER) {
            return new EventTarget(
                    selected.servers().stream().limit(event.count()).toList(), selected.detail());
        }
        return selected;
    }

    private EventTarget select(WorkloadEvent event, KeyedRandom dice) throws InterruptedException {
        Selector on = event.on();
        return switch (on.kind()) {
            case ALL, HOST, REGION, SERVERS -> new EventTarget(roll.named(on), "");
            case ANY ->
                new EventTarget(
                        dice.shuffled(runningHosts(on.range().size()))
                                .subList(0, on.range().size()),
                        "");
            case BUSIEST -> busiest();
            case HOME_MINORITY, HOME_MAJORITY -> {
                String agent = stage.script()
                        .name(dice.in(
                                stage.workload().groups().get(event.group()).agents()));
                yield members(stage.groups().topology().homeOf(agent), on.kind(), "the home of " + agent, dice);
            }
            case DEPOT_LEADER, DEPOT_MINORITY, DEPOT_MAJORITY -> {
                int agent = dice.in(stage.workload().groups().get(event.group()).agents());
                yield members(
                        stage.depotOf(stage.census().hosts()[agent]),
                        on.kind(),
                        "the depot of " + stage.script().name(agent),
                        dice);
            }
            case HOP_SOURCE, HOP_DEST, HOP_SOURCE_DEPOT, HOP_DEST_DEPOT ->
                throw new IllegalArgumentException(on.text() + " needs a hop");
        };
    }

    private List<String> runningHosts(int least) {
        List<String> running = roll.runningHosts();
        if (running.size() < least) {
            throw new IllegalStateException("only " + running.size() + " hosts are running");
        }
        return running;
    }

    private EventTarget busiest() {
        int[] agents = new int[stage.workload().hosts()];
        Arrays.stream(stage.census().hosts()).forEach(host -> agents[host]++);
        String host = Collections.max(runningHosts(1), Comparator.comparingInt(name -> agents[Naming.number(name)]));
        return new EventTarget(List.of(host), agents[Naming.number(host)] + " agents");
    }

    private EventTarget members(int group, Selector.Kind kind, String whose, KeyedRandom dice)
            throws InterruptedException {
        String leader = kind == Selector.Kind.DEPOT_LEADER
                ? leaderOf(group)
                : stage.groups().leaders().of(group);
        List<String> members = dice.shuffled(stage.groups().topology().members(group));
        if (leader != null) {
            members.remove(leader);
            members.addFirst(leader);
        }
        int count = switch (kind) {
            case DEPOT_LEADER -> 1;
            case HOME_MINORITY, DEPOT_MINORITY -> (members.size() - 1) / 2;
            default -> members.size() / 2 + 1;
        };
        return new EventTarget(
                List.copyOf(members.subList(0, count)),
                "group " + group + ", " + whose + (leader == null ? ", leaderless" : ""));
    }

    /** Waits while the group has no leader, which another event may keep from it for long. */
    String leaderOf(int group) throws InterruptedException {
        String leader = stage.groups().leaders().of(group);
        while (leader == null) {
            if (stage.board().now() > stage.workload().duration()) {
                throw new IllegalStateException("group " + group + " had no leader before the end of the run");
            }
            Thread.sleep(50);
            leader = stage.groups().refresh().of(group);
        }
        return leader;
    }
}
