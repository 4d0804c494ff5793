package dev.hopmail.runtime.fault;

import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.node.Era;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Invariant;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.Node;
import dev.hopmail.core.node.Observer;
import dev.hopmail.runtime.net.Network;
import dev.hopmail.runtime.net.NodeLoop;
import dev.hopmail.runtime.tls.Credentials;
import java.nio.file.Path;

/** A server for {@link PuppetTest}. Each frame is traced, is a hop of the agent that it names, and returns with the clock. */
public final class EchoChild {
    private EchoChild() {}

    public static void main(String[] args) throws Exception {
        Faults faults = new ControlChannel().open();
        Observer observer = faults.observer(Path.of(args[2]));
        Network network = new Network(Credentials.load(Path.of(args[0])), faults);
        network.eras().enter(new Era(Era.FIRST, false));
        NodeLoop loop = network.loop("echo", 1);
        loop.start(new Node() {
            @Override
            public void start() {}

            @Override
            public void receive(Link link, Frame frame) {
                CallFrame.NotLeader got = (CallFrame.NotLeader) frame;
                Invariant.check(got.id() >= 0, "a planted bug");
                observer.turnCommitted(got.leader(), 1, got.id(), "host-0", new byte[] {1});
                observer.hopReached(Observer.HopStep.COMMITTED, new Observer.Hop(got.leader(), 2, "a", 1, "b", 2));
                link.send(new CallFrame.NotLeader(got.id(), "", loop.micros()));
            }

            @Override
            public void closed(Link link) {}
        });
        network.listen(args[1]);
        faults.ready();
        Thread.currentThread().join();
    }
}
