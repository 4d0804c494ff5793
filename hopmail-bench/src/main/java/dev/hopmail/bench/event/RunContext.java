package dev.hopmail.bench.event;

import dev.hopmail.bench.agent.LoadSchedule;
import dev.hopmail.bench.agent.Noticeboard;
import dev.hopmail.bench.crew.Participants;
import dev.hopmail.bench.deploy.Deployment;
import dev.hopmail.bench.outside.Outsiders;
import dev.hopmail.bench.watch.AgentPositions;
import dev.hopmail.bench.watch.Groups;
import dev.hopmail.bench.workload.Workload;
import dev.hopmail.core.client.ClientNode;
import java.util.Objects;

/** What events act through. {@code admin} is a client whose calls are retried for as long as the run lasts. */
public record RunContext(
        Deployment deployment,
        Participants crew,
        Noticeboard board,
        AgentPositions census,
        Groups groups,
        Outsiders outsiders,
        ClientNode admin) {
    Workload workload() {
        return deployment.workload();
    }

    LoadSchedule script() {
        return board.script();
    }

    int depotOf(int host) {
        return Objects.requireNonNull(groups.topology()
                        .host(deployment.map().hosts().get(host).name()))
                .depot();
    }
}
