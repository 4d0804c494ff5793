package dev.hopmail.core.client;

import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.client.AgentFilter;
import dev.hopmail.client.AgentState;
import dev.hopmail.client.Broadcast;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import dev.hopmail.core.broadcast.Coordinator;
import dev.hopmail.core.broadcast.Courier;
import dev.hopmail.core.call.ServerRequest;
import dev.hopmail.core.cluster.Names;
import dev.hopmail.core.mail.Digests;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/**
 * One attempt at a broadcast. It hands the names to {@link Courier}s as it finds them, and then creates the {@link
 * Coordinator}. Nothing is sent before that, and only one attempt can do it. On the client's thread only.
 */
final class Broadcaster {
    private static final Pattern ID = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._:-]{0,99}");
    /** Even in characters of three bytes, and in Base64, so much fits in a message. */
    private static final int COURIER_CHARS = 512 << 10;

    private final ClientNode client;
    private final String id;
    private final AgentFilter filter;
    private final Payload message;
    private final String coordinator;
    private final String digest;
    private final String courierPrefix;
    private final List<String> couriers = new ArrayList<>();
    private List<String> unassigned = new ArrayList<>();
    private int unassignedChars;
    private long receivers;

    Broadcaster(ClientNode client, String id, AgentFilter filter, Payload message) {
        if (message.bytes().length > Limits.BROADCAST_BYTES) {
            throw new IllegalArgumentException("a broadcast's message of " + message.bytes().length
                    + " bytes is over the limit of " + Limits.BROADCAST_BYTES);
        }
        this.client = client;
        this.id = id;
        this.filter = filter;
        this.message = Limits.checkSize(message);
        this.coordinator = coordinatorOf(id);
        this.digest = hex(Digests.of(Payload.of(filter))) + hex(Digests.of(message));
        this.courierPrefix = coordinator + "/" + hex(client.env().random().nextLong()) + "-";
    }

    private static String hex(long number) {
        return HexFormat.of().toHexDigits(number);
    }

    private static String coordinatorOf(String id) {
        if (!ID.matcher(id).matches()) {
            throw new IllegalArgumentException("a broadcast's id must be 1 to 100 ASCII letters, digits, dots, colons,"
                    + " dashes or underscores, starting with a letter or digit");
        }
        return Names.BROADCASTS + id;
    }

    static boolean isCoordinator(String agent) {
        return agent.startsWith(Names.BROADCASTS)
                && ID.matcher(agent.substring(Names.BROADCASTS.length())).matches();
    }

    CompletableFuture<Broadcast> send() {
        return Futures.failsWith(client.locate(coordinator), Problem.UNKNOWN_AGENT)
                .exceptionallyCompose(thrown -> CompletableFuture.failedFuture(explained(id, thrown)))
                .thenCompose(isNew -> isNew ? assignAndCommit() : CompletableFuture.completedFuture(null))
                .thenCompose(_ -> onceSaved(read(client, id)))
                .thenCompose(state -> {
                    if (!planOf(id, state).digest().equals(digest)) {
                        throw new HopmailException(
                                Problem.CONFLICT,
                                "the broadcast " + id + " was made with another filter or message; use a new id");
                    }
                    return onceSaved(progress(client, id, planOf(id, state)));
                });
    }

    /** A refused read must not pass for a refusal of the broadcast. */
    private <T> CompletableFuture<T> onceSaved(CompletableFuture<T> read) {
        return read.exceptionally(thrown -> {
            HopmailException failure = Calls.cause(thrown);
            throw failure.problem() == Problem.TOO_OLD
                    ? failure
                    : new HopmailException(
                            Problem.TIMEOUT,
                            "a broadcast " + id + " is saved, but its progress cannot be read: "
                                    + failure.getMessage());
        });
    }

    /** Only if nobody matches, since agents may outlive their type's code. */
    private CompletableFuture<Void> requireType() {
        if (receivers > 0 || filter.type().isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        return client.confirmedTopology().thenAccept(topology -> {
            List<String> types = topology.map().agentTypes();
            if (!types.contains(filter.type())) {
                throw new HopmailException(
                        Problem.UNKNOWN_TYPE,
                        "no agent type is named " + filter.type() + "; the deployed types are " + types);
            }
        });
    }

    private CompletableFuture<Void> assignAndCommit() {
        return new Listing(client, ServerRequest.ListAgents.names("", Integer.MAX_VALUE, filter))
                .forEachBatch(names -> Futures.forEach(fillLoads(names), this::createCourier))
                .thenCompose(
                        _ -> unassigned.isEmpty() ? CompletableFuture.completedFuture(null) : createCourier(unassigned))
                .whenComplete((_, thrown) -> {
                    if (thrown != null) {
                        // No coordinator will ever name them. Any that this misses waits for the next attempt's.
                        var _ = Futures.forEach(couriers, client::retire);
                    }
                })
                .thenCompose(_ -> requireType())
                .thenCompose(_ -> commit());
    }

    private CompletableFuture<Void> commit() {
        Coordinator.Plan plan = new Coordinator.Plan(digest, receivers, List.copyOf(couriers));
        return Futures.failsWith(client.create(coordinator, Coordinator.TYPE, null, plan), Problem.NAME_TAKEN)
                .thenAccept(_ -> {});
    }

    /** Gives the loads that these names have filled. */
    private List<List<String>> fillLoads(List<String> names) {
        List<List<String>> full = new ArrayList<>();
        for (String name : names) {
            unassigned.add(name);
            unassignedChars += name.length() + 1;
            if (unassignedChars >= COURIER_CHARS) {
                full.add(unassigned);
                unassigned = new ArrayList<>();
                unassignedChars = 0;
            }
        }
        return full;
    }

    private CompletableFuture<Void> createCourier(List<String> names) {
        String courier = courierPrefix + couriers.size();
        couriers.add(courier);
        receivers += names.size();
        return client.create(courier, Courier.TYPE, null, Courier.Load.of(coordinator, message, names));
    }

    static CompletableFuture<Broadcast> progress(ClientNode client, String id) {
        return read(client, id).thenCompose(state -> progress(client, id, planOf(id, state)));
    }

    /** The counts are read last: a courier ends only once its coordinator has saved all that it has reported. */
    private static CompletableFuture<Broadcast> progress(ClientNode client, String id, Coordinator.Plan plan) {
        Set<String> ended = new HashSet<>();
        return Futures.forEach(
                        plan.couriers(),
                        courier -> Futures.failsWith(client.locate(courier), Problem.RETIRED)
                                .thenAccept(hasEnded -> {
                                    if (hasEnded) {
                                        ended.add(courier);
                                    }
                                }))
                .thenCompose(_ -> read(client, id))
                .thenApply(state -> {
                    Coordinator.Progress counts =
                            state.get(Coordinator.PROGRESS).orElseThrow();
                    List<String> busy = plan.couriers().stream()
                            .filter(courier -> !ended.contains(courier))
                            .toList();
                    return new Broadcast(id, plan.receivers(), counts.sent(), counts.returned(), busy.isEmpty(), busy);
                });
    }

    private static CompletableFuture<AgentState> read(ClientNode client, String id) {
        return client.read(coordinatorOf(id))
                .exceptionallyCompose(thrown -> CompletableFuture.failedFuture(explained(id, thrown)));
    }

    private static Coordinator.Plan planOf(String id, AgentState state) {
        return state.get(Coordinator.PLAN)
                .orElseThrow(() -> new HopmailException(
                        Problem.CONFLICT, "the agent " + coordinatorOf(id) + " is no broadcast; use a new id"));
    }

    /** Says of the broadcast what was said of its coordinator. */
    private static HopmailException explained(String id, Throwable thrown) {
        HopmailException failure = Calls.cause(thrown);
        return switch (failure.problem()) {
            case UNKNOWN_AGENT -> new HopmailException(Problem.UNKNOWN_AGENT, "no broadcast has the id " + id);
            case RETIRED ->
                new HopmailException(
                        Problem.TOO_OLD,
                        "the broadcast " + id + " was sent over a day ago or was stopped, and its counts are forgotten;"
                                + " nothing more is sent under that id");
            default -> failure;
        };
    }
}
