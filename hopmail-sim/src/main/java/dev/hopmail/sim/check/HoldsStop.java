package dev.hopmail.sim.check;

import dev.hopmail.api.Connector;
import dev.hopmail.client.Hold;
import dev.hopmail.client.HoldStatus;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * No attempt starts under a hold that is in force, from when an operator is told so for its host until somebody asks for
 * the release. Each attempt that is sent later all the same was listed in an answer that called the hold in force. Nothing
 * is sent after a restore until its stop has been released. Nor does a release fire a command that was waiting under its hold.
 */
public final class HoldsStop extends Checker {
    /** What an answer in that era has said. */
    private record Word(long era, HoldStatus status, Set<String> hosts) {}

    private final World world;
    private final Map<String, List<Word>> words = new LinkedHashMap<>();
    private final Set<String> releasing = new HashSet<>();
    /** By command: the answers about holds that were in force while it waited, and have been released. */
    private final Map<String, List<Word>> outwaited = new HashMap<>();

    private final Set<Long> stoppedEras = new HashSet<>();

    public HoldsStop(World world) {
        super(world);
        this.world = world;
    }

    /** An operator has that answer. The hold is in force at each covered host that it does not wait for. */
    public void told(long era, HoldStatus status, Topology topology) {
        Hold hold = status.hold();
        if (releasing.contains(hold.id()) || hold.id().equals(Hold.RESTORE)) {
            return;
        }
        world.reach(status.inForce() ? "a hold was in force" : "a hold was pending");
        Set<String> hosts = topology.map().hosts().stream()
                .filter(host -> hold.scope().coversHost(host.region(), host.name()))
                .map(ClusterMap.Host::name)
                .filter(host -> !status.pendingHosts().contains(host))
                .collect(Collectors.toSet());
        words.computeIfAbsent(hold.id(), _ -> new ArrayList<>()).add(new Word(era, status, hosts));
    }

    /** An operator is about to ask for that, while those commands are unfinished. */
    public void releasing(String id, Collection<String> unfinished) {
        releasing.add(id);
        List<Word> said = words.remove(id);
        if (said != null) {
            unfinished.forEach(command ->
                    outwaited.computeIfAbsent(command, _ -> new ArrayList<>()).addAll(said));
        }
    }

    /** A restore is about to begin that era, at a level that has holds. */
    public void restoring(long era) {
        stoppedEras.add(era);
    }

    /** An operator is about to release that era's stop. */
    public void reviewed(long era) {
        stoppedEras.remove(era);
    }

    /** A host has handed that command to its connector. */
    public void handed(Connector.Command command) {
        require(!stoppedEras.contains(command.era()), () -> command.id() + " was tried before the restore's review");
        covering(command)
                .findFirst()
                .ifPresent(word -> broken(command.id() + " was tried at " + command.host() + " under "
                        + word.status().hold().label() + ", which is in force there"));
        covering(outwaited.getOrDefault(command.id(), List.of()).stream(), command)
                .findFirst()
                .ifPresent(word -> broken(command.id() + " was tried at " + command.host() + " after the release of "
                        + word.status().hold().label() + ", under which it had waited"));
    }

    /** A connector has sent that command, which has yet to act, perhaps long after it was handed it. */
    public void sent(Connector.Command command) {
        covering(command).filter(word -> word.status().inForce()).forEach(word -> {
            world.reach("a listed attempt was sent under a hold");
            require(
                    word.status().attempts().stream()
                            .anyMatch(open -> open.command().equals(command.id())),
                    () -> command.id() + " was sent, and "
                            + word.status().hold().label() + " did not list it");
        });
    }

    private Stream<Word> covering(Connector.Command command) {
        return covering(words.values().stream().flatMap(List::stream), command);
    }

    private static Stream<Word> covering(Stream<Word> said, Connector.Command command) {
        return said.filter(word -> word.era() == command.era()
                && word.hosts().contains(command.host())
                && word.status().hold().scope().coversDevice(command.device()));
    }
}
