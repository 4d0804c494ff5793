package dev.hopmail.cli.agent;

import dev.hopmail.cli.Connection;
import dev.hopmail.cli.Failures;
import dev.hopmail.cli.Output;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.client.ClientNode;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Mixin;

/** A command that talks to a cluster, and adds to each refusal what to do next. */
public abstract class ClientCommand implements Callable<Integer> {
    @Mixin
    protected final Connection connection = new Connection();

    @Mixin
    protected final Output output = new Output();

    /** Checks what it can before connecting. */
    protected void prepare() throws IOException {}

    protected abstract void run(ClientNode client) throws IOException;

    @Override
    public final Integer call() throws IOException {
        prepare();
        try (ClientNode client = connection.open()) {
            try {
                run(client);
                return 0;
            } catch (HopmailException | CompletionException e) {
                if (Failures.unwrap(e) instanceof HopmailException refusal) {
                    throw new HopmailException(refusal.problem(), refusal.getMessage() + advice(refusal.problem()));
                }
                throw e;
            }
        }
    }

    private static String advice(Problem problem) {
        return switch (problem) {
            case UNKNOWN_AGENT -> "; list agents with: hopmail agents";
            case UNKNOWN_TYPE -> "; add one with: hopmail deploy JAR";
            case UNKNOWN_HOST -> "; list hosts with: hopmail status --all";
            case NAME_TAKEN ->
                "; if an earlier try had no answer, that may have created it, so look with: hopmail inspect. Otherwise choose another name, since each is used only once, even after retirement";
            case HALTED -> "; see \"When a group halts\" in docs/operating/troubleshooting.md";
            case DENIED -> "; choose other credentials with --credentials";
            case OVERLOADED -> "; try again later";
            case TIMEOUT -> "; see what the cluster waits for with: hopmail status";
            case NUMBER_REUSED -> "; give new content a new --number";
            case REJECTED -> "; list such messages with: hopmail rejects";
            case INVALID, RETIRED, FENCED, OUT_OF_ORDER, TOO_OLD, CONFLICT, SKIPPED, GAP, WENT_BACK -> "";
        };
    }
}
