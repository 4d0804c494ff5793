package dev.hopmail.cli.agent;

import dev.hopmail.cli.Table;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.AgentState;
import dev.hopmail.client.Diagnosis;
import dev.hopmail.client.Failure;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Location;
import dev.hopmail.client.Problem;
import dev.hopmail.core.client.ClientNode;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** {@code hopmail inspect}. */
@Command(name = "inspect", description = "Show an agent's host, hops, backlog and state, without running it.")
public final class InspectCommand extends AgentCommand {
    private static final int KEYS_SHOWN = 50;

    @Option(names = "--failure", paramLabel = "ID", description = "Show only this failure or skipped message, whole.")
    private @Nullable String failureId;

    record Inspection(AgentInfo agent, DiagnosisText diagnosis, Map<String, JsonNode> state) {}

    @Override
    protected void run(ClientNode client) {
        if (failureId != null) {
            var failure = DiagnosisText.FailureText.of(
                    client.failure(agent, failureId).join());
            output.print(failure, () -> failure.print(output));
            return;
        }
        CompletableFuture<AgentState> stored = client.peek(agent);
        AgentInfo info = client.inspect(agent).join();
        Diagnosis found = client.diagnose(agent).join();
        DiagnosisText diagnosis = DiagnosisText.of(found);
        Map<String, JsonNode> state = new TreeMap<>();
        try {
            Set<String> raw = new HashSet<>(stored.join().rawKeys());
            stored.join()
                    .values()
                    .forEach((key, bytes) ->
                            state.put(key, raw.contains(key) ? PayloadJson.base64(bytes) : PayloadJson.of(bytes)));
        } catch (CompletionException e) {
            // The agent that has filled its servers' memory is the very one that an operator needs to see.
            if (!(e.getCause() instanceof HopmailException refusal && refusal.problem() == Problem.CONFLICT)) {
                throw e;
            }
            output.progress("Its state is not shown: " + refusal.getMessage());
        }
        output.print(new Inspection(info, diagnosis, state), () -> {
            summary(info);
            if (diagnosis.failure() != null) {
                diagnosis.failure().print(output);
            } else {
                info.problem().lines().forEach(line -> output.line("! " + line));
            }
            trail(info);
            backlog(info);
            diagnosis.tables().forEach(this::section);
            state(state);
            advise(info, found.failure());
        });
    }

    private void summary(AgentInfo info) {
        Location at = info.location();
        output.line(info.name() + " (" + info.type() + ") is " + Words.of(info.phase())
                + (at.host().isEmpty() ? "" : " on " + at.host()) + ", incarnation " + at.incarnation() + ", depot "
                + at.depot());
        output.line("turns %d, mailbox %d, outbox %d, timers %d, effects %d, state %d bytes"
                .formatted(
                        info.turns(),
                        info.mailbox(),
                        info.outbox(),
                        info.timers(),
                        info.unfinishedEffects(),
                        info.stateBytes()));
    }

    private void trail(AgentInfo info) {
        Table table = new Table("ARRIVED", "HOST", "INCARNATION", "CAUSE");
        info.trail()
                .forEach(hop ->
                        table.row(Words.time(hop.micros()), hop.host(), hop.incarnation(), Words.of(hop.cause())));
        section(table);
    }

    private void backlog(AgentInfo info) {
        Table mail = new Table("WAITING SINCE", "FROM", "KIND", "BYTES");
        info.waiting()
                .forEach(
                        entry -> mail.row(Words.time(entry.sentMicros()), entry.sender(), entry.kind(), entry.bytes()));
        section(mail);

        Table effects =
                new Table("EFFECT", "CONNECTOR", "DEVICE", "HOST", "DEADLINE", "ATTEMPTS", "OUTCOME", "LAST ERROR");
        info.effects()
                .forEach(effect -> effects.row(
                        effect.id(),
                        effect.connector(),
                        effect.device(),
                        effect.host().isEmpty() ? "any" : effect.host(),
                        Objects.toString(effect.deadline(), "none"),
                        effect.attempts(),
                        effect.unknown() ? "unknown" : "pending",
                        Words.shortened(effect.lastError().replaceAll("\\p{Cntrl}", " "), 100)));
        section(effects);
    }

    private void state(Map<String, JsonNode> state) {
        Table table = new Table("KEY", "VALUE");
        state.entrySet().stream()
                .limit(KEYS_SHOWN)
                .forEach(entry -> table.row(
                        entry.getKey(), Words.shortened(entry.getValue().toString(), 100)));
        section(table);
        if (state.size() > KEYS_SHOWN) {
            output.line("and " + (state.size() - KEYS_SHOWN) + " more keys; --json gives everything");
        }
    }

    private void advise(AgentInfo info, @Nullable Failure failure) {
        String name = Words.quoted(agent);
        if (failure != null) {
            output.line("");
            output.line("To run it again: hopmail retry " + name);
            output.line("To drop what it fails on: " + Orders.Skip.command(agent, failure));
        } else if (info.phase() == AgentInfo.Phase.PAUSED) {
            output.line("");
            output.line("To let it run: hopmail resume " + name);
        }
        info.effects().stream()
                .filter(effect -> !effect.unknown() && !effect.lastError().isEmpty())
                .forEach(effect -> {
                    output.line("");
                    output.line("To stop trying " + effect.device() + ": hopmail withdraw " + name + " "
                            + Words.quoted(effect.id()));
                });
        info.effects().stream().filter(AgentInfo.PendingEffect::unknown).forEach(effect -> {
            output.line("");
            output.line("Find out whether " + effect.device() + " acted, then add --acted or --not-acted to:");
            output.line("  hopmail resolve " + name + " " + Words.quoted(effect.id()));
        });
    }

    private void section(Table table) {
        if (!table.isEmpty()) {
            output.line("");
            table.print(output.out());
        }
    }
}
