package dev.hopmail.runtime.bundle;

import dev.hopmail.api.Limits;
import dev.hopmail.client.AgentFilter;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.roster.protocol.Bundle;
import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.runtime.operate.Operator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipException;

/** Refuses code that lacks a step for which agents wait, or may begin to. Agents are searched only if it lacks a step of the active version. */
final class StepCheck {
    private static final int NAMED_AGENTS = 3;
    private static final String OVERRIDE =
            "add --drop-steps, under which an agent whose step is missing pauses when its answer comes";

    private final ClientNode client;
    private final Operator operator;
    // By a jar's digest, since a deploy checks twice.
    private final Map<String, Steps> fetched = new ConcurrentHashMap<>();

    /** @param begun the names of those for which its code may begin a wait */
    private record Steps(List<DeclaredStep> declared, Set<String> begun) {
        static final Steps NONE = new Steps(List.of(), Set.of());

        static Steps in(Path jar, List<String> types) throws IOException {
            List<DeclaredStep> declared = DeclaredStep.allIn(jar, types);
            return new Steps(
                    declared,
                    BegunWaits.among(declared.stream().map(DeclaredStep::name).collect(Collectors.toSet()), jar));
        }
    }

    StepCheck(ClientNode client, Operator operator) {
        this.client = client;
        this.operator = operator;
    }

    /** Those of a stored version. There are none in one that is not stored, or that is no jar. */
    List<DeclaredStep> stepsOf(RosterAnswer.Bundles stored, long version) {
        return examine(stored, version).declared();
    }

    private Steps examine(RosterAnswer.Bundles stored, long version) {
        return stored.bundles().stream()
                .filter(bundle -> bundle.version() == version)
                .findFirst()
                .map(bundle -> fetched.computeIfAbsent(bundle.sha256(), _ -> fetch(bundle)))
                .orElse(Steps.NONE);
    }

    private Steps fetch(Bundle bundle) {
        try {
            return Download.examine(operator, bundle.version(), jar -> Steps.in(jar, bundle.agentTypes()));
        } catch (UncheckedIOException | IllegalArgumentException | HopmailException e) {
            if (e.getCause() instanceof ZipException) {
                return Steps.NONE;
            } else if (e instanceof HopmailException refusal && refusal.problem() == Problem.DENIED) {
                throw refusal;
            }
            throw new HopmailException(
                    e instanceof HopmailException known ? known.problem() : Problem.CONFLICT,
                    "cannot read version %d to compare its steps: %s. Try again, or %s"
                            .formatted(bundle.version(), e.getMessage(), OVERRIDE));
        }
    }

    /** {@code offered} gives the steps of the code that is to replace the active version. */
    void requireAwaited(RosterAnswer.Bundles stored, String name, Supplier<List<DeclaredStep>> offered) {
        List<DeclaredStep> active = stepsOf(stored, stored.active());
        List<DeclaredStep> kept = active.isEmpty() ? List.of() : offered.get();
        List<DeclaredStep> dropped = active.stream()
                .filter(step -> !kept.contains(step) && step.name().length() <= Limits.STEP_CHARS)
                .toList();
        // First, since a host that switches during the search could have begun a wait that it misses.
        List<String> late = dropped.isEmpty() ? List.of() : LateHosts.withAgents(client, operator, stored.active());
        for (DeclaredStep step : dropped) {
            List<String> waiting = find(AgentFilter.all().waitingFor(step.name()), step, name);
            if (!waiting.isEmpty()) {
                throw new HopmailException(
                        Problem.CONFLICT,
                        "%s lacks the step %s, for which agents wait, such as %s. Keep it until they have gone on, or %s. List them with: hopmail agents --type %s --tag %s%s=%s"
                                .formatted(
                                        name,
                                        step,
                                        String.join(", ", waiting),
                                        OVERRIDE,
                                        step.type(),
                                        AgentFilter.STEP_TAG,
                                        step.name(),
                                        AgentFilter.STEP_TAG_VALUE));
            }
        }
        // The active code runs on until each host has switched.
        for (DeclaredStep step : dropped) {
            if (examine(stored, stored.active()).begun().contains(step.name())
                    && !find(AgentFilter.all(), step, name).isEmpty()) {
                throw new HopmailException(
                        Problem.CONFLICT,
                        "%s lacks the step %s. No agent waits for it now, but version %d may begin such a wait until each host has switched. First deploy a version that has the step and begins no wait for it, or %s"
                                .formatted(name, step, stored.active(), OVERRIDE));
            }
            for (String host : late) {
                if (!find(AgentFilter.all().onHost(host), step, name).isEmpty()) {
                    throw new HopmailException(
                            Problem.CONFLICT,
                            "%s lacks the step %s, and %s may still run an older version than %d, which could begin such a wait. Try again once that host is up and has fetched it, move its agents away, or %s"
                                    .formatted(name, step, host, stored.active(), OVERRIDE));
                }
            }
        }
    }

    private List<String> find(AgentFilter filter, DeclaredStep step, String name) {
        try {
            return Operator.await(client.find(filter.ofType(step.type()), "", NAMED_AGENTS));
        } catch (HopmailException e) {
            // A timeout would say that the deploy may have happened.
            throw new HopmailException(
                    e.problem() == Problem.DENIED ? Problem.DENIED : Problem.CONFLICT,
                    "%s lacks the step %s, and the search for agents that wait for it failed: %s. Search again with the right to read all agents, or %s"
                            .formatted(name, step, e.getMessage(), OVERRIDE));
        }
    }

    /** Nobody can refuse a canary's widening or its withdrawal, so each version must have the other's steps. */
    void requireSame(RosterAnswer.Bundles stored, String name, List<DeclaredStep> offered) {
        List<DeclaredStep> active = stepsOf(stored, stored.active());
        List<String> differing = Stream.concat(active.stream(), offered.stream())
                .filter(step -> !(active.contains(step) && offered.contains(step)))
                .map(DeclaredStep::toString)
                .toList();
        if (!differing.isEmpty()) {
            throw new HopmailException(
                    Problem.CONFLICT,
                    "a canary needs the same steps as the active version, but only one of " + name + " and version "
                            + stored.active() + " has " + Names.summary(differing)
                            + ". Add or remove steps with a plain deploy, and try the code that uses them in a canary");
        }
    }
}
