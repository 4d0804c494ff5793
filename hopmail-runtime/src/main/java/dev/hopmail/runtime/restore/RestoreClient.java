package dev.hopmail.runtime.restore;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.Request;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.restore.Connection;
import dev.hopmail.core.restore.Plan;
import dev.hopmail.core.restore.Remains;
import dev.hopmail.core.restore.Site;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.StagingRequest;
import dev.hopmail.runtime.Hopmail;
import dev.hopmail.runtime.disk.SpillFolder;
import dev.hopmail.runtime.host.BuiltInCode;
import dev.hopmail.runtime.net.Network;
import dev.hopmail.runtime.net.RevokedServers;
import dev.hopmail.runtime.operate.Operator;
import dev.hopmail.runtime.tls.Credentials;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A restore's links to real servers. */
public final class RestoreClient implements Connection, AutoCloseable {
    private static final Duration POLL = Duration.ofMillis(50);

    private final Credentials credentials;
    private final Duration timeout;
    private final Network aside;
    private final ClientNode client;

    /** Returns once a server has answered. */
    public RestoreClient(List<String> seeds, Credentials credentials, Duration timeout) {
        this.credentials = credentials;
        this.timeout = timeout;
        aside = new Network(credentials);
        aside.eras().standAside();
        client = Hopmail.connectDirectly(aside, seeds, timeout);
    }

    /** Finds the servers. The map of a cluster file may name some that those which have lost their disks do not know. */
    public Site site(@Nullable ClusterMap filed) {
        ClusterMap heard = await(client.topology()).map();
        return new Site(this, filed == null || Collections.disjoint(filed.servers(), heard.servers()) ? heard : filed);
    }

    /** With no word from an operator that any server is off. */
    public Plan plan(Remains remains, Site site, UnaryOperator<ClusterMap> layout, Consumer<String> progress) {
        return plan(remains, site, layout, progress, List.of());
    }

    /** As {@link Plan}, on this machine's clock and in this client's name. */
    public Plan plan(
            Remains remains,
            Site site,
            UnaryOperator<ClusterMap> layout,
            Consumer<String> progress,
            List<String> switchedOff) {
        long micros = TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
        return new Plan(
                remains.spillingTo(SpillFolder.temporary()),
                site,
                new Plan.Order(
                        credentials.identity().name(),
                        micros,
                        new SecureRandom(),
                        layout,
                        switchedOff,
                        List.copyOf(new BuiltInCode().types())),
                progress);
    }

    @Override
    public CompletableFuture<Answer> call(ClusterMap.Server server, int group, Request request) {
        return client.callServer(server, group, request);
    }

    @Override
    public <T> T await(CompletableFuture<T> answer) {
        return Operator.await(answer);
    }

    @Override
    public long generationOf(String server) {
        return aside.generationOf(server);
    }

    @Override
    public boolean hasHungUpOn(String server) {
        return aside.hasHungUpOn(new Identity(Identity.Role.SERVER, server));
    }

    @Override
    public List<String> shunned() {
        return new RevokedServers(credentials.folder()).names();
    }

    /** Waits until every group of the new era has a leader, and all its members have loaded their snapshots. */
    public void awaitServing(Plan plan, Duration patience) {
        ClusterMap map = plan.map();
        plan.servers().forEach(server -> awaitSwitch(server, map.era()));
        Network network = new Network(credentials);
        network.eras().enter(map.statedEra());
        try (network;
                ClientNode inEra = Hopmail.client(network, map.seeds(), timeout, null)) {
            new Operator(inEra).awaitGroupsHealthy(patience);
        } catch (HopmailException e) {
            throw new HopmailException(
                    Problem.TIMEOUT,
                    "the new era has begun, but does not serve yet: " + e.getMessage()
                            + ". A server that has stopped joins when it is started. If one is lost, run the restore again");
        }
        long serving = network.eras().own().number();
        if (serving != map.era()) {
            throw new HopmailException(
                    Problem.CONFLICT, "another restore has overtaken this one, and its era " + serving + " serves");
        }
    }

    /** Until then it refuses links of that era, with a warning. One that has died shows in the status. */
    private void awaitSwitch(ClusterMap.Server server, long era) {
        long deadline = System.nanoTime() + timeout.toNanos();
        while (System.nanoTime() - deadline < 0
                && call(server, Link.SUPERVISOR, new StagingRequest.Survey())
                        .thenApply(
                                answer -> ((RosterAnswer.Standing) answer).map().era() < era)
                        .exceptionally(_ -> false)
                        .join()) {
            LockSupport.parkNanos(POLL.toNanos());
        }
    }

    @Override
    public void close() {
        client.close();
    }
}
