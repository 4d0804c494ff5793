package dev.hopmail.core.host;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.AttemptException.Reach;
import dev.hopmail.api.Connector;
import dev.hopmail.api.Effect;
import dev.hopmail.api.Limits;
import dev.hopmail.api.Payload;
import dev.hopmail.client.Hold;
import dev.hopmail.core.lock.CommandNote;
import dev.hopmail.core.mail.Causes;
import dev.hopmail.core.mail.Digests;
import dev.hopmail.core.node.Env;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.DepotFrame;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.core.uplink.HostFrame.Performed.Result;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes each attempt that the depot releases, at most once. The depot decides about retries. */
final class Performer {
    private static final int REMEMBERED = 10_000;
    private static final int RECENT_ATTEMPTS = 32;
    // In place of a time to wait.
    private static final long NEVER_AGAIN = Long.MIN_VALUE;
    private static final Logger LOG = LoggerFactory.getLogger(Performer.class);

    private record Attempt(String id, int number) {}

    private record Ending(Result result, Reach reach, String detail, long retryAfterMicros, Payload value) {
        Ending(Result result, String detail) {
            this(result, Reach.UNCERTAIN, detail, 0, Payload.EMPTY);
        }

        boolean settled() {
            return reach != Reach.UNCERTAIN || result == Result.REFUSED || result == Result.LATE;
        }

        static Ending stopped(String why) {
            return new Ending(Result.FAILED, Reach.NOT_SENT, why, NEVER_AGAIN, Payload.EMPTY);
        }

        static Ending notSent(String reason) {
            return new Ending(Result.FAILED, Reach.NOT_SENT, reason, 0, Payload.EMPTY);
        }
    }

    /** An attempt under way, with the latest order for it. */
    private record Running(DepotFrame.Perform order, CommandLeases.Mandate mandate) {}

    /** An attempt that was made under that incarnation, at an effect that was recorded then. */
    private record Ended(long incarnation, long recordedMicros, Ending ending) {}

    private final Env env;
    private final DepotClock clock;
    private final String host;
    private final Map<String, Connector> connectors;
    private final long boot;

    private final BlackBox box;
    private final List<Long> endedBoots;
    private final Confirmations confirmations;
    private final Consumer<HostFrame> uplink;
    private final CommandLeases commandLeases;
    private final Interlock interlock;
    private final Readings readings;
    private final Map<Attempt, Running> underWay = new HashMap<>();
    // In case the answer is lost with the uplink.
    private final LinkedHashMap<Attempt, Ended> ended = new LinkedHashMap<>();

    /** No attempt has been forgotten at a command that was recorded later. */
    private long forgottenMicros;

    Performer(
            HostContext context,
            List<Long> endedBoots,
            Confirmations confirmations,
            CommandLeases commandLeases,
            Interlock interlock,
            Readings readings,
            Consumer<HostFrame> uplink) {
        this.interlock = interlock;
        this.readings = readings;
        this.env = context.env();
        this.clock = context.clock();
        this.host = context.host();
        this.connectors = context.connectors();
        this.boot = context.salt();

        this.box = context.box();
        this.endedBoots = endedBoots;
        this.confirmations = confirmations;
        this.uplink = uplink;
        this.commandLeases = commandLeases;
    }

    /** Calls off an attempt that is under way, stays silent, and is asked again. */
    void answer(DepotFrame.AskAttempts question) {
        if (question.boot() != boot && !endedBoots.contains(question.boot())) {
            // That process may be frozen, in another folder or on another machine.
            return;
        }
        boolean acted = confirmations.earlier().contains(question.id());
        // Attempts are forgotten oldest first.
        boolean settled =
                question.boot() == boot && (forgottenMicros == 0 || ended.containsKey(new Attempt(question.id(), 1)));
        for (int number = 1; number <= question.attempts(); number++) {
            Attempt attempt = new Attempt(question.id(), number);
            Running running = underWay.get(attempt);
            if (running != null) {
                running.mandate().callOff();
                return;
            }
            Ended known = ended.get(attempt);
            acted |= known != null && known.ending().result() == Result.ACTED;
            settled &= known == null || known.ending().settled();
        }
        uplink.accept(new HostFrame.AttemptsEnded(question, acted, settled));
    }

    /** Calls off the commands that have passed the gate and that a hold covers now. Some may have been sent already. */
    void obeyHolds() {
        for (Running running : underWay.values()) {
            Action.Act effect = running.order().effect();
            Hold hold = effect.read() ? null : interlock.holds.on(effect.device());
            if (hold != null) {
                running.mandate().stop("stopped by " + hold.label());
            }
        }
    }

    boolean busy() {
        return !underWay.isEmpty();
    }

    void perform(DepotFrame.Perform order) {
        Action.Act effect = order.effect();
        Attempt attempt = new Attempt(effect.id(order.agent(), order.number()), order.attempt());
        Ended known = ended.get(attempt);
        Running running = underWay.get(attempt);
        if (running != null) {
            Connector connector = connectors.get(effect.connector());
            String refusal = Interlock.refusal(order, connector != null && connector.shared());
            // First, since a connector may ask on another thread.
            if (!refusal.isEmpty()) {
                running.mandate().stop(refusal);
            }
            if (order.incarnation() == running.order().incarnation()) {
                running.mandate().renew();
            } else {
                running.mandate().callOff();
            }
            underWay.put(attempt, new Running(order, running.mandate()));
        } else if (known != null) {
            report(order, known);
        } else if (order.holder() && !effect.read() && effect.recordedMicros() > forgottenMicros) {
            putOff(attempt, order, " never got the order");
        } else if (order.recall()) {
            report(
                    order,
                    new Ended(
                            order.incarnation(),
                            effect.recordedMicros(),
                            new Ending(Result.LOST, "its host or its link failed after it was released")));
        } else if (!clock.settled()) {
            putOff(attempt, order, " had yet to check its clock");
        } else {
            start(attempt, order, new EffectClock(env, clock, order));
        }
    }

    private void putOff(Attempt attempt, DepotFrame.Perform order, String why) {
        Ended putOff = new Ended(
                order.incarnation(),
                order.effect().recordedMicros(),
                new Ending(Result.PUT_OFF, Reach.NOT_SENT, host + why, 0, Payload.EMPTY));
        remember(attempt, putOff);
        report(order, putOff);
    }

    private void start(Attempt attempt, DepotFrame.Perform order, EffectClock time) {
        Action.Act effect = order.effect();
        Connector connector = connectors.get(effect.connector());
        CommandLeases.Mandate mandate = commandLeases.give(putOffBefore(attempt, order));
        underWay.put(attempt, new Running(order, mandate));
        Connector.Command command = new Connector.Command(
                attempt.id(),
                order.agent(),
                interlock.era(),
                order.incarnation(),
                effect.device(),
                effect.command(),
                host,
                deadline(effect, connector),
                Causes.traceparent(effect.cause()),
                time,
                effect.read() ? () -> false : mandate);
        if (connector == null) {
            finish(attempt, command, Ending.notSent(host + " has no connector named " + effect.connector()));
        } else if (!suits(connector, order)) {
            finish(
                    attempt,
                    command,
                    Ending.notSent(effect.connector() + " is local on " + host
                            + (effect.predatesBinding()
                                    ? ", and an earlier release stored the effect without its host"
                                    : ", and the effect is not bound to that host")));
        } else if (command.deadline() != null && !effect.read() && time.untimed()) {
            finish(attempt, command, new Ending(Result.LATE, HostFrame.Performed.UNTIMED));
        } else if (pastDeadline(command)) {
            finish(attempt, command, new Ending(Result.LATE, HostFrame.Performed.DEADLINE_PASSED));
        } else if (order.uncertain() && !connector.storesIds()) {
            finish(
                    attempt,
                    command,
                    Ending.notSent(effect.connector() + " stores no ids on " + host + ", so it cannot be tried again"));
        } else if (effect.read()) {
            Readings.Lease lease = readings.new Lease();
            hand(attempt, command, () -> connector.read(command, lease).thenApply(Performer::ofRead), lease::end);
        } else {
            CommandNote note = new CommandNote(
                    effect.recordedMicros(),
                    effect.connector(),
                    connector.shared(),
                    effect.device(),
                    order.agent(),
                    attempt.id(),
                    CommandNote.summaryOf(effect.command()),
                    Digests.ofBytes(effect.command()));
            commandLeases.awaitLease(mandate, () -> {
                if (mandate.getAsBoolean()) {
                    finish(attempt, command, Ending.notSent("it was called off"));
                } else {
                    interlock.judge(note, order, verdict -> obey(verdict, attempt, command, connector));
                }
            });
        }
    }

    /** At most the depot's count, which may have taken one of them for the loss of this process. */
    private int putOffBefore(Attempt attempt, DepotFrame.Perform order) {
        long putOff = IntStream.range(Math.max(1, attempt.number() - RECENT_ATTEMPTS), attempt.number())
                .mapToObj(number -> ended.get(new Attempt(attempt.id(), number)))
                .filter(known -> known != null && known.ending().result() == Result.PUT_OFF)
                .count();
        return (int) putOff - (order.uncertain() ? 1 : 0);
    }

    private void obey(Interlock.Verdict verdict, Attempt attempt, Connector.Command command, Connector connector) {
        switch (verdict) {
            // The device may have had just this command from the future that was lost.
            case Interlock.Withhold(String why) ->
                finish(attempt, command, new Ending(Result.FAILED, Reach.UNCERTAIN, why, NEVER_AGAIN, Payload.EMPTY));
            case Interlock.Refuse(String why) -> finish(attempt, command, Ending.stopped(why));
            case Interlock.Wait _ ->
                finish(
                        attempt,
                        command,
                        new Ending(
                                Result.PUT_OFF,
                                Reach.NOT_SENT,
                                host
                                        + " had yet to hear which devices a restore has locked, or to report its failed disk",
                                0,
                                Payload.EMPTY));
            case Interlock.Send _ ->
                hand(
                        attempt,
                        command,
                        () -> command.late()
                                ? CompletableFuture.failedFuture(
                                        AttemptException.notSent("its host was still recording it"))
                                : connector.perform(command).thenApply(Performer::ofCommand),
                        () -> {});
        }
    }

    private void hand(
            Attempt attempt, Connector.Command command, Supplier<CompletableFuture<Ending>> call, Runnable afterwards) {
        int noted = box.attemptBegins(boot, clock.micros(), command.agent());
        var _ = CompletableFuture.completedFuture(command)
                .thenCompose(_ -> call.get())
                .whenComplete((ending, thrown) -> env.execute(() -> {
                    box.ended(noted);
                    finish(attempt, command, thrown == null ? ending : failure(command, thrown));
                    afterwards.run();
                }));
    }

    /**
     * The host that recorded it may have had a connector of that name which stores ids, and so have set none. An older
     * format kept no time, so its command may be of any age, and expires.
     */
    private static @Nullable Instant deadline(Action.Act effect, @Nullable Connector connector) {
        return effect.deadline() == null && connector != null && !connector.storesIds()
                ? Instant.EPOCH.plus(effect.recordedMicros(), ChronoUnit.MICROS).plus(Effect.PATIENCE)
                : effect.deadline();
    }

    private static Ending ofCommand(Connector.Result answer) {
        return new Ending(
                answer.confirmed() ? Result.ACTED : Result.REFUSED, Objects.requireNonNullElse(answer.detail(), ""));
    }

    private static Ending ofRead(Connector.Value answer) {
        Payload value = answer.payload();
        if (value == null) {
            return new Ending(Result.REFUSED, String.valueOf(answer.refusal()));
        }
        try {
            return new Ending(
                    Result.ACTED,
                    Reach.UNCERTAIN,
                    "",
                    0,
                    new Payload(value.kind(), Limits.checkSize(value).bytes().clone()));
        } catch (IllegalArgumentException tooLarge) {
            return new Ending(Result.REFUSED, String.valueOf(tooLarge.getMessage()));
        }
    }

    /** Under a local connector's name, each host has other devices. */
    private boolean suits(Connector connector, DepotFrame.Perform order) {
        return connector.shared() || order.host().equals(host);
    }

    private static boolean pastDeadline(Connector.Command command) {
        return command.deadline() != null && command.clock().instant().isAfter(command.deadline());
    }

    private Ending failure(Connector.Command command, Throwable thrown) {
        Throwable cause =
                thrown instanceof CompletionException ? Objects.requireNonNullElse(thrown.getCause(), thrown) : thrown;
        if (!(cause instanceof AttemptException failure)) {
            return new Ending(Result.FAILED, StackTraces.headline(cause));
        }
        String reason = String.valueOf(failure.getMessage());
        if (failure.reach() == Reach.NOT_SENT && pastDeadline(command)) {
            return new Ending(Result.LATE, HostFrame.Performed.DEADLINE_PASSED + "; " + reason);
        }
        return new Ending(
                Result.FAILED,
                failure.reach(),
                reason,
                TimeUnit.MICROSECONDS.convert(failure.retryAfter()),
                Payload.EMPTY);
    }

    private void finish(Attempt attempt, Connector.Command command, Ending reported) {
        Running running = Objects.requireNonNull(underWay.remove(attempt));
        DepotFrame.Perform order = running.order();
        String calledOff = running.mandate().calledOff();
        String refusal = running.mandate().refusal();
        Ending ending = refusal != null && reported.reach() == Reach.NOT_SENT ? Ending.stopped(refusal) : reported;
        if (refusal == null && ending.reach() == Reach.NOT_SENT && calledOff != null) {
            putOff(attempt, order, calledOff);
            return;
        }
        String detail = Limits.shortenDetail(ending.detail());
        if (!order.effect().read() && ending.result() != Result.ACTED && ending.result() != Result.REFUSED) {
            LOG.warn(
                    "Attempt {} at effect {} on {} failed: {}",
                    attempt.number(),
                    attempt.id(),
                    command.device(),
                    detail.replaceAll("\\p{Cntrl}", " "));
        }
        Ended known = new Ended(
                command.incarnation(),
                order.effect().recordedMicros(),
                new Ending(ending.result(), ending.reach(), detail, ending.retryAfterMicros(), ending.value()));
        // A read may be large, and can simply be repeated.
        if (!order.effect().read()) {
            remember(attempt, known);
        }
        report(order, known);
    }

    private void remember(Attempt attempt, Ended known) {
        if (known.ending().result() == Result.ACTED) {
            confirmations.note().accept(attempt.id());
        }
        ended.put(attempt, known);
        if (ended.size() > REMEMBERED) {
            forgottenMicros =
                    Math.max(forgottenMicros, ended.pollFirstEntry().getValue().recordedMicros());
        }
    }

    private boolean repeatable(DepotFrame.Perform order, Ending ending) {
        Action.Act effect = order.effect();
        Connector connector = connectors.get(effect.connector());
        if (connector != null && suits(connector, order)) {
            // Without ids too, as long as nothing has left any host.
            boolean untouched = ending.reach() == Reach.NOT_SENT && !order.uncertain();
            return untouched || (!effect.atMostOnce() && (effect.read() || connector.storesIds()));
        } else if (effect.atMostOnce()) {
            return false;
        }
        // An effect that names no host may find its connector on the agent's next one.
        return order.host().isEmpty() && !effect.predatesBinding();
    }

    private void report(DepotFrame.Perform order, Ended known) {
        boolean repeatable = known.ending().result() == Result.PUT_OFF
                || (repeatable(order, known.ending()) && known.ending().retryAfterMicros() != NEVER_AGAIN);
        Ending ending = known.ending();
        if (repeatable && ending.result() == Result.REFUSED && known.incarnation() != order.incarnation()) {
            // The device may have rejected that attempt only for its old incarnation.
            ending = new Ending(Result.LOST, "its agent moved during the attempt");
        }
        uplink.accept(new HostFrame.Performed(
                order.agent(),
                order.incarnation(),
                order.number(),
                order.attempt(),
                ending.result(),
                ending.reach(),
                repeatable,
                ending.retryAfterMicros(),
                ending.detail(),
                ending.value()));
    }
}
