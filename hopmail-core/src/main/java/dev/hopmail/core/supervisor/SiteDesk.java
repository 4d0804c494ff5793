package dev.hopmail.core.supervisor;

import dev.hopmail.client.Problem;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.call.ServerAnswer;
import dev.hopmail.core.call.SiteAnswer;
import dev.hopmail.core.call.SiteRequest;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.core.cluster.Topology;
import dev.hopmail.core.node.Canvass;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.node.Failover;
import dev.hopmail.core.node.Failovers;
import dev.hopmail.core.node.Pledges;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** A supervisor's part in a failover. Every request bears repeating. */
final class SiteDesk {
    /** A member that is stuck must not silence its server, which would then pass for switched off. */
    private static final long PATIENCE_NANOS = 1_000_000_000;

    /** A canvass whose command has gone must bind no more hosts. */
    private static final long CANVASS_NANOS = 3_000_000_000L;

    private final Env env;
    private final String server;
    private final Members members;
    private final Failovers failovers;
    private long askings;

    SiteDesk(Env env, String server, Members members) {
        this.env = env;
        this.server = server;
        this.members = members;
        this.failovers = env.eras().failovers();
    }

    void call(SiteRequest request, Topology topology, Set<Integer> running, Consumer<Answer> reply) {
        switch (request) {
            case SiteRequest.Survey _ -> new Poll(topology.map().version(), running.size(), reply).ask(running);
            case SiteRequest.Prove _
            when !running.contains(ClusterMap.ROSTER) -> reply.accept(refusal("runs no member of the roster"));
            case SiteRequest.Prove prove ->
                members.visit(ClusterMap.ROSTER, member -> {
                    Answer proofs = new SiteAnswer.Proofs(
                            member.secret(purpose(prove.number(), prove.site())),
                            Failover.digestOf(member.secret(purpose(prove.number(), prove.otherSite()))));
                    env.execute(() -> reply.accept(proofs));
                });
            case SiteRequest.AskHosts(Canvass canvass) -> reply.accept(askHosts(canvass, running));
            case SiteRequest.Order(Failover failover)
            when !topology.sites().names().contains(failover.site()) ->
                reply.accept(refusal("knows of no site named " + failover.site()));
            case SiteRequest.Order(Failover failover) ->
                reply.accept(
                        failovers.obey(failover)
                                ? new ServerAnswer.Done()
                                : refusal("cannot write to its data folder, or has been restored meanwhile"));
        }
    }

    private Answer askHosts(Canvass canvass, Set<Integer> running) {
        Pledges pledges = failovers.pledges();
        pledges.begin(canvass);
        running.forEach(group -> members.visit(group, member -> member.env().canvassHosts()));
        long asking = ++askings;
        env.schedule(CANVASS_NANOS, () -> {
            if (asking == askings) {
                pledges.begin(Canvass.NONE);
            }
        });
        return new SiteAnswer.HostsSaid(pledges.thatSaid(true), pledges.thatSaid(false));
    }

    private static String purpose(long number, String site) {
        return "failover " + number + " to " + site;
    }

    private Answer refusal(String why) {
        return new ServerAnswer.Refused(Problem.CONFLICT, server + " " + why);
    }

    private final class Poll {
        private final long mapVersion;
        private final int expected;
        private final Consumer<Answer> reply;
        private final List<SiteAnswer.Member> found = new ArrayList<>();
        private boolean finished;

        Poll(long mapVersion, int expected, Consumer<Answer> reply) {
            this.mapVersion = mapVersion;
            this.expected = expected;
            this.reply = reply;
        }

        void ask(Set<Integer> groups) {
            groups.forEach(group -> members.visit(group, member -> {
                SiteAnswer.Member report = member.siteReport();
                env.execute(() -> heard(report));
            }));
            env.schedule(groups.isEmpty() ? 0 : PATIENCE_NANOS, this::finish);
        }

        private void heard(SiteAnswer.Member report) {
            found.add(report);
            if (found.size() == expected) {
                finish();
            }
        }

        private void finish() {
            if (!finished) {
                finished = true;
                reply.accept(new SiteAnswer.Report(
                        mapVersion, failovers.history(), failovers.rumours(), List.copyOf(found)));
            }
        }
    }
}
