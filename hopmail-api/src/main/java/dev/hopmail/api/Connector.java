package dev.hopmail.api;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.hopmail.client.Source;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Performs committed effects, on a host. */
public interface Connector {
    /**
     * Whether the device durably ties each id to its action. If so, a command is retried until it is answered or its
     * deadline passes. Otherwise it is tried again only after {@link AttemptException#notSent}, and the connector must
     * not send it twice either.
     */
    boolean storesIds();

    /**
     * Whether every host reaches the very same devices under this connector's name, so that any host may perform an
     * effect. Otherwise the connector is local, and each effect is bound to one host.
     */
    default boolean shared() {
        return false;
    }

    /** The devices that it reaches, which its host reports for {@link HostFilter#withDevice}. Ignored if it is shared. */
    default Set<String> devices() {
        return Set.of();
    }

    /**
     * Starts one attempt, without blocking. The future must complete: exceptionally if no answer came in time. Any
     * exception means that the device may have acted, unless it is an {@link AttemptException} that says otherwise.
     * Nothing of the attempt may leave the host afterwards.
     */
    CompletableFuture<Result> perform(Command command);

    /** Starts one attempt at a read, which must change nothing. If the future fails, it is repeated until its deadline. */
    default CompletableFuture<Value> read(Command query) {
        return CompletableFuture.completedFuture(Value.refused("this connector cannot read"));
    }

    /** The same, as a host calls it. A connector whose values can be large overrides this, and reserves room before it makes one. */
    default CompletableFuture<Value> read(Command query, Room room) {
        return read(query);
    }

    /**
     * Begins to listen to its devices, without blocking. It is called as its host starts, even if the cluster is out of
     * reach, and again after a restore.
     */
    default void start(Inlet inlet) {}

    /** Ends what {@link #start} began, when its host stops or the cluster has been restored. */
    default void stop() {}

    /** Where a connector hands in its devices' own events. Safe for any thread. */
    interface Inlet {
        String host();

        /**
         * The source {@code device:NAME}, for a device that the device register assigns to this host. It sends each record until it is settled, so
         * acknowledge an event to its device once {@link Source#settles} holds for its receipt. Its events wait unless you
         * declare {@link Source#boot} or {@link Source#neverRestarts}.
         */
        Source source(String name);

        /** The spool for a device that the device register assigns to this host. Its events come from {@code @device:NAME/spool}. */
        default Spool spool(String name) {
            throw new UnsupportedOperationException("this inlet has no spool");
        }

        /** Says whether the connector has a connection to that device. While it has none, its host has an alert. */
        default void reachable(String device, boolean now) {}
    }

    /** Room in a host's heap for the value of one read. */
    interface Room {
        /** Completes when a value of that size fits, on a thread that must not be blocked. The room is kept until the read has ended or for a minute, and a later call only widens it. */
        CompletableFuture<Void> reserve(int bytes);
    }

    /**
     * One released effect. A device that stores ids checks {@code id} first, and then rejects an {@code era} below one
     * that it has seen, or within an era an {@code incarnation} below one that it has seen for this {@code agent}.
     *
     * @param era rises with each restore of the cluster, after which incarnations may be lower
     * @param host the host that makes this attempt
     * @param deadline after which it must not be sent or carried out, or null
     * @param traceparent that of the message which led to it, if any
     * @param clock the time by which the deadline is judged, which is right even if this machine's clock is not
     * @param calledOff whether this host may have lost the agent, so that the attempt must not be sent either
     */
    record Command(
            String id,
            String agent,
            long era,
            long incarnation,
            String device,
            Payload payload,
            String host,
            @Nullable Instant deadline,
            @Nullable String traceparent,
            @JsonIgnore InstantSource clock,
            @JsonIgnore BooleanSupplier calledOff) {
        private static final BooleanSupplier NEVER = Boolean.FALSE::booleanValue;

        /** With this machine's clock, for testing a connector or reading a command that was passed on. */
        @JsonCreator
        public Command(
                @JsonProperty("id") String id,
                @JsonProperty("agent") String agent,
                @JsonProperty("era") @Nullable Long era,
                @JsonProperty("incarnation") long incarnation,
                @JsonProperty("device") String device,
                @JsonProperty("payload") Payload payload,
                @JsonProperty("host") String host,
                @JsonProperty("deadline") @Nullable Instant deadline,
                @JsonProperty("traceparent") @Nullable String traceparent) {
            this(
                    id,
                    agent,
                    era == null ? 0 : era,
                    incarnation,
                    device,
                    payload,
                    host,
                    deadline,
                    traceparent,
                    InstantSource.system(),
                    NEVER);
        }

        /** With no era, for testing a connector. */
        public Command(
                String id,
                String agent,
                long incarnation,
                String device,
                Payload payload,
                String host,
                @Nullable Instant deadline,
                @Nullable String traceparent) {
            this(id, agent, null, incarnation, device, payload, host, deadline, traceparent);
        }

        /** With no era and a clock of its own, for testing a connector. */
        public Command(
                String id,
                String agent,
                long incarnation,
                String device,
                Payload payload,
                String host,
                @Nullable Instant deadline,
                @Nullable String traceparent,
                InstantSource clock,
                BooleanSupplier calledOff) {
            this(id, agent, 0, incarnation, device, payload, host, deadline, traceparent, clock, calledOff);
        }

        /** With no host and no deadline, for testing a connector. */
        public Command(String id, String agent, long incarnation, String device, Payload payload) {
            this(id, agent, incarnation, device, payload, "", null, null);
        }

        /** Whether it is too late to send: its deadline has passed, or it has been called off. From any thread. */
        public boolean late() {
            return lateAt(clock.instant());
        }

        /** The same, if the deadline is judged at that time. */
        public boolean lateAt(Instant now) {
            return (deadline != null && now.isAfter(deadline)) || calledOff.getAsBoolean();
        }
    }

    /** The device's answer. A refusal that follows an attempt which may have acted makes the outcome unknown. */
    record Result(boolean confirmed, String detail) {}

    /** The device's answer to a read: a payload, or else why it gives none. */
    record Value(@Nullable Payload payload, String refusal) {
        public static Value of(Object value) {
            return new Value(Payload.forOutside(value), "");
        }

        public static Value refused(String reason) {
            return new Value(null, reason);
        }
    }
}
