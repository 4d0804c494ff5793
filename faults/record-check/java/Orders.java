import dev.hopmail.api.*;
import java.time.*;

/** Records a probe's commands and reads. A deadline of an even number of milliseconds is a duration, and any other an instant. */
final class Orders {
    /** A command with this many milliseconds names no deadline, and must get them all the same. */
    private static final long DEFAULT = 60_000;

    static String command(Turn turn, Probe.Op op, Payload command) {
        Effect effect = op.at() != null ? Effect.at(op.at(), op.a(), op.b(), command)
                : isLocal(op) ? stored(Effect.class, op, command) : Effect.shared(op.a(), op.b(), command);
        if (op.x() == DEFAULT) return turn.effect(effect);
        if (op.x() == 0) return turn.effect(op.a().endsWith("ids") ? effect.withoutDeadline() : effect);
        return turn.effect(op.x() % 2 == 0 ? effect.within(Duration.ofMillis(op.x())) : effect.before(instant(turn, op)));
    }

    static String read(Turn turn, Probe.Op op, Payload query) {
        DeviceRead read = op.at() != null ? DeviceRead.at(op.at(), op.a(), op.b(), query)
                : isLocal(op) ? stored(DeviceRead.class, op, query) : DeviceRead.shared(op.a(), op.b(), query);
        if (op.x() == 0) return turn.read(read);
        return turn.read(op.x() % 2 == 0 ? read.within(Duration.ofMillis(op.x())) : read.before(instant(turn, op)));
    }

    private static boolean isLocal(Probe.Op op) { return op.a().startsWith("l"); }

    private static Instant instant(Turn turn, Probe.Op op) { return Instant.ofEpochMilli(turn.now().toEpochMilli() + op.x()); }

    /** The call of a bundle that 0.6.0 stored, which names no host. It uses reflection, since `deploy` refuses it in a new jar. */
    private static <T> T stored(Class<T> type, Probe.Op op, Payload payload) {
        try {
            return type.cast(type.getMethod("of", String.class, String.class, Object.class).invoke(null, op.a(), op.b(), payload));
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }
}
