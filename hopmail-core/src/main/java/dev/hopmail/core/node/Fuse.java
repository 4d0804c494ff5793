package dev.hopmail.core.node;

import java.util.function.Consumer;

/**
 * Stands between a member and its {@link Env}, and blows at a {@link SpillDamage}. The member may then be in the middle of a record, so
 * it is called no more, as if its process had been killed at that point.
 */
public final class Fuse implements Node {
    private final Node node;
    private final Consumer<SpillDamage> onBlown;
    private boolean blown;

    /** {@code onBlown} runs once, on the member's thread, and must see to it that the member starts afresh. */
    public Fuse(Node node, Consumer<SpillDamage> onBlown) {
        this.node = node;
        this.onBlown = onBlown;
    }

    @Override
    public void run(Runnable task) {
        try {
            if (!blown) {
                task.run();
            }
        } catch (SpillDamage damage) {
            blow(damage);
        }
    }

    private void blow(SpillDamage damage) {
        blown = true;
        onBlown.accept(damage);
    }

    /** Not by way of {@link #run}, which would cost each frame an object. */
    @Override
    public void receive(Link link, Frame frame) {
        try {
            if (!blown) {
                node.receive(link, frame);
            }
        } catch (SpillDamage damage) {
            blow(damage);
        }
    }

    @Override
    public void start() {
        run(node::start);
    }

    @Override
    public void arriving(Link link) {
        run(() -> node.arriving(link));
    }

    @Override
    public void closed(Link link) {
        run(() -> node.closed(link));
    }

    @Override
    public void flush() {
        run(node::flush);
    }

    @Override
    public boolean readsInPlace(int tag) {
        return node.readsInPlace(tag);
    }

    @Override
    public boolean leaveEra() {
        return node.leaveEra();
    }

    @Override
    public boolean mayShareThread() {
        return node.mayShareThread();
    }

    @Override
    public long timerSlackNanos() {
        return node.timerSlackNanos();
    }

    @Override
    public boolean hostsMayWait() {
        return node.hostsMayWait();
    }

    @Override
    public long paceNanos() {
        return node.paceNanos();
    }
}
