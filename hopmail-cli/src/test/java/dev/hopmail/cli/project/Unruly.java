package dev.hopmail.cli.project;

import dev.hopmail.api.Agent;
import dev.hopmail.api.Message;
import dev.hopmail.api.Turn;
import java.lang.ref.WeakReference;
import java.util.UUID;

/** Does what libraries and careless code do. */
public final class Unruly implements Agent {
    public record Answer(long number) {}

    private static final ThreadLocal<Answer> CACHED = ThreadLocal.withInitial(() -> new Answer(1));
    private static final ClassLoader LOADER_AT_START = Thread.currentThread().getContextClassLoader();

    static {
        System.getProperties().put(UUID.randomUUID(), new WeakReference<>(Unruly.class));
    }

    @Override
    public void onMessage(Turn turn, Message message) {
        ClassLoader own = Unruly.class.getClassLoader();
        switch (message.as(String.class)) {
            case "loader" ->
                turn.reply(own.equals(LOADER_AT_START)
                        && own.equals(Thread.currentThread().getContextClassLoader()));
            case "cache" -> turn.reply(CACHED.get());
            case "versions" -> {
                System.gc();
                turn.reply(System.getProperties().values().stream()
                        .filter(value -> value instanceof WeakReference<?> version && !version.refersTo(null))
                        .count());
            }
            case "exit" -> {
                if (turn.host().equals("host-1")) {
                    System.exit(3);
                }
            }
            default -> {
                while (turn.host().equals("host-2")) {
                    Thread.onSpinWait();
                }
            }
        }
    }
}
