package dev.hopmail.sim.cluster;

import dev.hopmail.api.Agent;
import dev.hopmail.client.CanaryPlan;
import dev.hopmail.client.CanaryStatus;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.roster.protocol.Bundle;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.sim.world.World;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/** An operator's canary deploys. Each call lets time pass until it is answered. */
public record SimCanaries(SimCluster cluster, ClientNode client) {
    private static final long PATIENCE = 60 * World.SECOND;

    /** Begins one whose candidate has other code for those types than the active version has. */
    public CanaryStatus start(CanaryPlan plan, Map<String, Function<SimHost, Agent>> changed) {
        RosterAnswer.Bundles stored = list();
        String name = "candidate-" + cluster.world().now();
        byte[] jar = name.getBytes(StandardCharsets.UTF_8);
        String sha256 = Bundle.digestOf(List.of(jar));
        ask(new RosterRequest.PutPiece(sha256, jar.length, 0, jar));
        Map<String, Function<SimHost, Agent>> types = new HashMap<>(cluster.typesOf(stored.active()));
        types.putAll(changed);
        // Hosts may hear of the version before this caller does.
        long version =
                stored.bundles().isEmpty() ? 1 : stored.bundles().getLast().version() + 1;
        cluster.defineBundle(version, types);
        CanaryStatus begun = canaryIn(ask(new RosterRequest.StartCanary(
                new RosterRequest.Deploy(sha256, jar.length, name, List.of(), false), plan, stored.active())));
        Invariant.check(begun.version() == version, "versions count on, unless there has been a restore");
        return begun;
    }

    public CanaryStatus latest() {
        return canaryIn(list());
    }

    public CanaryStatus end(long id, boolean promote) {
        return canaryIn(ask(new RosterRequest.EndCanary(id, promote)));
    }

    private RosterAnswer.Bundles list() {
        return (RosterAnswer.Bundles) ask(new RosterRequest.ListBundles());
    }

    private Answer ask(RosterRequest request) {
        return cluster.world().await(client.call(ClusterMap.ROSTER, request), PATIENCE);
    }

    private static CanaryStatus canaryIn(Answer answer) {
        return Objects.requireNonNull(((RosterAnswer.Bundles) answer).canary(), "there has been no canary");
    }
}
