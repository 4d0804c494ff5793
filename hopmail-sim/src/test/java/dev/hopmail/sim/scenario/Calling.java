package dev.hopmail.sim.scenario;

import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.call.AgentRequest;
import dev.hopmail.core.call.CallFrame;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.route.Envelope;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Looks into clients' calls. */
final class Calling {
    private Calling() {}

    /** What a frame from a client asks of an agent. */
    static AgentRequest.@Nullable Op called(Frame frame) {
        return frame instanceof CallFrame.Call(long _, AgentRequest.ToAgent request, var _) ? request.op() : null;
    }

    /** The same for one that a server passes on. */
    static AgentRequest.@Nullable Op forwarded(Frame frame) {
        return frame instanceof Envelope envelope && envelope.body() instanceof Body.Query query ? query.op() : null;
    }

    /** Null if the call succeeds. */
    static @Nullable Problem problem(Rig rig, CompletableFuture<?> call) {
        HopmailException failure = catchThrowableOfType(HopmailException.class, () -> rig.await(call));
        return failure == null ? null : failure.problem();
    }
}
