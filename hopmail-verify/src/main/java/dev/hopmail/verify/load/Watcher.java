package dev.hopmail.verify.load;

import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.AgentState;
import dev.hopmail.client.Client;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Location;
import dev.hopmail.client.Problem;
import dev.hopmail.verify.agent.Errand;
import dev.hopmail.verify.agent.Forgotten;
import dev.hopmail.verify.agent.Step;
import dev.hopmail.verify.agent.Stock;
import dev.hopmail.verify.agent.Witness;
import dev.hopmail.verify.evidence.Evidence.Guard;
import dev.hopmail.verify.evidence.Evidence.Look;
import dev.hopmail.verify.evidence.Evidence.Sighting;
import dev.hopmail.verify.evidence.Evidence.Trial;
import dev.hopmail.verify.evidence.Evidence.Via;
import dev.hopmail.verify.evidence.Recorder;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Asks about agents, and records each answer between the times of its question and its arrival. */
record Watcher(Recorder recorder) {
    AgentState state(Door<?> door, String agent, boolean afterMail) {
        Look look = afterMail ? Look.READ : Look.PEEK;
        return look(door.via(), look, agent, () -> door.state(agent, afterMail), AgentState::location);
    }

    void locate(Door<?> door, String agent) {
        look(door.via(), Look.LOCATE, agent, () -> door.locate(agent), location -> location);
    }

    AgentInfo inspect(Client client, String agent) {
        return look(Via.JAVA, Look.INSPECT, agent, () -> JavaDoor.await(client.inspect(agent)), AgentInfo::location);
    }

    void replied(Via via, String agent, long start, Errand errand, Witness.Reply reply) {
        boolean intact = reply.equals(Witness.Reply.of(reply.number(), reply.nonce()));
        recorder.tried(via, Trial.REPLIED_BYTES, agent, intact ? Guard.ACCEPTED : "changed for " + errand.id());
        recorder.saw(new Sighting(
                via,
                Look.REPLY,
                agent,
                start,
                recorder.now(),
                "",
                -1,
                "",
                reply.number() + 1,
                -1,
                reply.nonce(),
                errand.id()));
    }

    static int stepsIn(AgentState state) {
        return state.get(Forgotten.KEY).orElse(Forgotten.NOTHING).steps()
                + (int) state.values().keySet().stream()
                        .filter(key -> key.startsWith(Witness.STEP_KEY))
                        .count();
    }

    private <T> T look(Via via, Look look, String agent, Supplier<T> call, Function<T, Location> where) {
        long start = recorder.now();
        try {
            T answer = call.get();
            saw(via, look, agent, start, where.apply(answer), answer instanceof AgentState state ? state : null);
            return answer;
        } catch (HopmailException e) {
            if (e.problem() == Problem.UNKNOWN_AGENT || e.problem() == Problem.RETIRED) {
                recorder.saw(new Sighting(
                        via, look, agent, start, recorder.now(), e.problem().name(), -1, "", -1, -1, -1, ""));
            }
            throw e;
        }
    }

    private void saw(Via via, Look look, String agent, long start, Location at, @Nullable AgentState state) {
        long end = recorder.now();
        int count = -1;
        int steps = -1;
        int nonce = -1;
        if (state != null) {
            count = state.get(Witness.COUNT).orElse(0);
            steps = stepsIn(state);
            nonce = state.get(Witness.step(count - 1)).map(Step::nonce).orElse(-1);
            state.get(Stock.KEY).ifPresent(stock -> {
                String found = stock.compare(state::get);
                boolean intact = found.equals(Stock.intactAfter(stock.changes()));
                recorder.tried(via, Trial.READ_BYTES, agent, intact ? Guard.ACCEPTED : found);
            });
        }
        recorder.saw(
                new Sighting(via, look, agent, start, end, "", at.incarnation(), at.host(), count, steps, nonce, ""));
    }
}
