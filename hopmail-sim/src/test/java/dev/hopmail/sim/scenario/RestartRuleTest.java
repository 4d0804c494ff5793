package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.codec.Slice;
import dev.hopmail.core.log.DiskOrigin;
import dev.hopmail.core.log.LogEntry;
import dev.hopmail.core.log.LogFrame;
import dev.hopmail.core.log.MembershipEntry;
import dev.hopmail.core.log.MemoryStorage;
import dev.hopmail.core.log.Raft;
import dev.hopmail.core.log.ReplicatedLog;
import dev.hopmail.core.log.StateMachine;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.Node;
import dev.hopmail.sim.world.Network;
import dev.hopmail.sim.world.SimMachine;
import dev.hopmail.sim.world.SimNode;
import dev.hopmail.sim.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Clauses of the restart rule whose races are too narrow for random faults, played to one member frame by frame. */
class RestartRuleTest {
    private static final List<String> VOTERS = List.of("a", "b", "c");
    private static final long PEER_BOOT = 77;

    private final World world = new World(1);
    private final List<LogFrame> sent = new ArrayList<>();
    private final SimNode thread = new SimMachine(world, "a", "")
            .boot(new Network(world, 1, 1), new Identity(Identity.Role.SERVER, "a"))
            .newNode(1);
    private final ReplicatedLog log =
            Raft.factory(new MemoryStorage(1), "a", VOTERS).create(thread, new Wiretap(), new Stateless());

    @BeforeEach
    void start() {
        thread.run(new Driver());
    }

    @Test
    void anUnverifiedVoteCountsOnlyIfTheRequestNamedItsBoot() {
        LogFrame.VoteRequest request = stand();
        fromBoth(new LogFrame.Vote(
                request.term(), request.candidateBoot(), PEER_BOOT, false, false, DiskOrigin.OWN, null));
        assertThat(log.elected()).isFalse();

        fromBoth(new LogFrame.Vote(
                request.term(), request.candidateBoot(), PEER_BOOT, false, true, DiskOrigin.OWN, null));
        assertThat(log.elected()).isTrue();
    }

    @Test
    void aVoteForAnEarlierBootOfTheCandidateDoesNotCount() {
        LogFrame.VoteRequest request = stand();
        fromBoth(new LogFrame.Vote(
                request.term(), request.candidateBoot() + 2, PEER_BOOT, true, true, DiskOrigin.OWN, null));
        assertThat(log.elected()).isFalse();

        fromBoth(new LogFrame.Vote(
                request.term(), request.candidateBoot(), PEER_BOOT, true, true, DiskOrigin.OWN, null));
        assertThat(log.elected()).isTrue();
    }

    @Test
    void onlyACommittedRollThatNamesThisBootVerifiesIt() {
        from("b", new LogFrame.Append(1, 0, 0, 0, List.of(rollNaming(5)), 1, 0, 0));
        assertThat(log.status().appliedIndex()).isEqualTo(1);
        assertThat(log.status().verified()).isFalse();

        long boot = await(LogFrame.Ack.class).boot();
        from("b", new LogFrame.Append(1, 0, 1, 1, List.of(rollNaming(boot)), 1, 0, 0));
        assertThat(log.status().verified()).isFalse();

        from("b", new LogFrame.Append(1, 0, 2, 1, List.of(), 2, 0, 0));
        assertThat(log.status().verified()).isTrue();
    }

    private static LogEntry rollNaming(long boot) {
        MembershipEntry roll = new MembershipEntry(VOTERS, List.of(), Map.of("a", boot));
        return new LogEntry(1, true, MembershipEntry.STORED.encode(roll));
    }

    private LogFrame.VoteRequest stand() {
        await(LogFrame.Poll.class);
        fromBoth(new LogFrame.PollAnswer(0, PEER_BOOT, false, true, DiskOrigin.OWN, null));
        return await(LogFrame.VoteRequest.class);
    }

    private <F extends LogFrame> F await(Class<F> type) {
        world.runUntil(() -> sent.stream().anyMatch(type::isInstance), 10 * World.SECOND);
        return sent.stream()
                .filter(type::isInstance)
                .map(type::cast)
                .findFirst()
                .orElseThrow();
    }

    private void fromBoth(LogFrame frame) {
        from("b", frame);
        from("c", frame);
    }

    private void from(String member, LogFrame frame) {
        thread.execute(() -> log.receive(member, frame));
        world.runFor(5 * World.MILLI);
    }

    private final class Wiretap implements ReplicatedLog.Network {
        @Override
        public void send(String member, LogFrame frame) {
            sent.add(frame);
        }

        @Override
        public long backlogBytes(String member) {
            return 0;
        }
    }

    private final class Driver implements Node {
        @Override
        public void start() {
            log.start();
        }

        @Override
        public void receive(Link link, Frame frame) {}

        @Override
        public void closed(Link link) {}

        @Override
        public void flush() {
            log.flush();
        }
    }

    private static final class Stateless implements StateMachine {
        @Override
        public void apply(Slice entry) {}

        @Override
        public Iterator<byte[]> snapshot(int stepBytes) {
            return Collections.emptyIterator();
        }

        @Override
        public void clear() {}

        @Override
        public void restore(byte[] chunk) {}

        @Override
        public void leadershipChanged(boolean leading) {}
    }
}
