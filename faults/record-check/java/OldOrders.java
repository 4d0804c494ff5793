import dev.hopmail.api.*;
import java.time.*;

/** Takes the place of Orders at the level before, where every deadline is an instant. */
final class Orders {
    static String command(Turn turn, Probe.Op op, Payload command) {
        return turn.effect(new Effect(op.a(), op.b(), command, deadline(turn, op), op.at()));
    }

    static String read(Turn turn, Probe.Op op, Payload query) {
        return turn.read(new DeviceRead(op.a(), op.b(), query, deadline(turn, op), op.at()));
    }

    private static Instant deadline(Turn turn, Probe.Op op) { return op.x() == 0 ? null : Instant.ofEpochMilli(turn.now().toEpochMilli() + op.x()); }
}
