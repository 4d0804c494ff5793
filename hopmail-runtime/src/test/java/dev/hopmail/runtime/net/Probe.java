package dev.hopmail.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.link.TrunkFrame;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Link;
import dev.hopmail.core.node.Node;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** A node that records what reaches it, and can send it back. Its frames carry a number and a text. */
public final class Probe implements Node {
    /** A frame, or with none, the end of a link. */
    public record Event(Link link, CallFrame.NotLeader frame, String thread) {}

    private final BlockingQueue<Event> events = new LinkedBlockingQueue<>();
    private final NodeLoop loop;
    private final boolean echoes;
    volatile boolean hostsMayWait;

    public Probe(NodeLoop loop, boolean echoes) {
        this.loop = loop;
        this.echoes = echoes;
        loop.start(this);
    }

    @Override
    public void start() {}

    @Override
    public void receive(Link link, Frame frame) {
        if (frame instanceof TrunkFrame) {
            return;
        }
        events.add(new Event(
                link, (CallFrame.NotLeader) frame, Thread.currentThread().getName()));
        if (echoes) {
            link.send(frame);
        }
    }

    @Override
    public void closed(Link link) {
        events.add(new Event(link, null, Thread.currentThread().getName()));
    }

    @Override
    public boolean hostsMayWait() {
        return hostsMayWait;
    }

    public NodeLoop loop() {
        return loop;
    }

    public <T> T onLoop(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, loop).join();
    }

    public String thread() {
        return onLoop(() -> Thread.currentThread().getName());
    }

    public void awaitThread(String name) throws InterruptedException {
        while (!thread().equals(name)) {
            Thread.sleep(20);
        }
    }

    public Link dial(String server, String address, int group) {
        return onLoop(() -> loop.connect(server, address, group));
    }

    public void send(Link link, long number, String text) {
        loop.execute(() -> link.send(new CallFrame.NotLeader(number, text, 0)));
    }

    public Event next() throws InterruptedException {
        return Objects.requireNonNull(events.poll(40, TimeUnit.SECONDS), "nothing arrived");
    }

    public void expect(long number) throws InterruptedException {
        assertThat(next().frame())
                .isNotNull()
                .extracting(CallFrame.NotLeader::id)
                .isEqualTo(number);
    }

    public void expectEnd(Link link) throws InterruptedException {
        Event event = next();
        assertThat(event.frame()).isNull();
        assertThat(event.link()).isSameAs(link);
    }

    public void expectSilence() throws InterruptedException {
        assertThat(events.poll(300, TimeUnit.MILLISECONDS)).isNull();
    }
}
