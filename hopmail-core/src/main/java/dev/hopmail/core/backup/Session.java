package dev.hopmail.core.backup;

import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.node.Env;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** Runs a job's steps on its client's thread. The first that throws ends the job, and none runs after that. */
final class Session {
    final ClientNode client;
    final Env env;
    private final Consumer<RuntimeException> failed;
    private boolean ended;

    Session(ClientNode client, Consumer<RuntimeException> failed) {
        this.client = client;
        this.env = client.env();
        this.failed = failed;
    }

    void end() {
        ended = true;
    }

    void after(long nanos, Runnable step) {
        env.schedule(nanos, () -> run(step));
    }

    void run(Runnable step) {
        try {
            if (!ended) {
                step.run();
            }
        } catch (RuntimeException e) {
            failed.accept(e);
        }
    }

    /** {@code unanswered} gets the cause of a timeout, or of a refusal that may pass. */
    <T> void when(CompletableFuture<T> call, Consumer<T> answered, Consumer<String> unanswered) {
        var _ = call.whenComplete((answer, thrown) -> env.execute(() -> run(() -> {
            Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
            if (cause == null) {
                answered.accept(answer);
            } else if (cause instanceof HopmailException refusal) {
                if (refusal.problem() == Problem.DENIED) {
                    throw refusal;
                }
                unanswered.accept(refusal.problem() == Problem.TIMEOUT ? "" : String.valueOf(refusal.getMessage()));
            } else {
                throw new IllegalStateException(cause);
            }
        })));
    }
}
