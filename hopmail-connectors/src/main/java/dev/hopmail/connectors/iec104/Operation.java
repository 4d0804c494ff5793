package dev.hopmail.connectors.iec104;

import dev.hopmail.api.AttemptException;
import dev.hopmail.api.Connector;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a command: a select, an execute, and the station's answers. Until the execute is written nothing can have
 * acted. It is written once, and from then on only the station's word ends the attempt as anything but uncertain.
 */
final class Operation {
    private enum Phase {
        WAITING,
        SELECTING,
        SELECTED,
        EXECUTING,
        ACCEPTED,
        TERMINATED
    }

    final CompletableFuture<Connector.Result> result = new CompletableFuture<>();

    private final Station station;
    private final Station.Point point;
    private final Station.Control control;
    private final Connector.Command command;
    private final double value;
    private Phase phase = Phase.WAITING;
    private long sinceNanos = System.nanoTime();
    private Instant executed = Instant.MAX;
    /** The last interrogation that was sent before the station had done all that it says it does, or 0 until then. */
    private long outdated;

    /** Throws {@link IllegalArgumentException} for a command that its point cannot take. */
    Operation(Station station, Station.Point point, Station.Control control, Connector.Command command) {
        this.station = station;
        this.point = point;
        this.control = control;
        this.command = command;
        value = control.type().valueOf(command.payload());
    }

    private void enter(Phase next) {
        phase = next;
        sinceNanos = System.nanoTime();
    }

    /** Whether the station has heard of it. */
    boolean begun() {
        return phase != Phase.WAITING;
    }

    boolean overdue() {
        return System.nanoTime() - sinceNanos > station.timeout().toNanos() || (!begun() && command.late());
    }

    /** Sends what is due, if the session can. */
    void proceed(Session session) {
        if ((phase != Phase.WAITING && phase != Phase.SELECTED) || !session.canSend()) {
            return;
        }
        boolean select = phase == Phase.WAITING && control.select();
        Asdu request = request(Asdu.ACTIVATION, select);
        // Its lease, its deadline and the holds, as they are at the last moment.
        if (!command.late()) {
            enter(select ? Phase.SELECTING : Phase.EXECUTING);
            executed = Instant.now().truncatedTo(ChronoUnit.MILLIS);
            session.send(request);
            return;
        }
        if (phase == Phase.SELECTED) {
            session.send(request(Asdu.DEACTIVATION, true));
        }
        fail("it was called off, or its deadline passed");
    }

    private int type() {
        return station.timeTags() ? control.type().timedCode : control.type().code;
    }

    private Asdu request(int cause, boolean select) {
        byte[] element = control.type().element(value, control.pulse(), select);
        return station.request(
                type(),
                cause,
                control.address(),
                station.timeTags() ? TimeTag.append(element, command.clock().instant(), station.zone()) : element);
    }

    /** Takes any answer to a command. Gives what is wrong with the station, if its connection should end. */
    @Nullable
    String heard(Asdu answer) {
        Asdu.Item item = answer.items().getFirst();
        if (answer.type() != type() || item.address() != control.address() || answer.test()) {
            return null;
        }
        boolean sameValue = control.type().valueIn(item.element())
                == control.type().valueIn(control.type().element(value, 0, false));
        if (answer.cause() == Asdu.TERMINATION) {
            terminated(answer.negative(), sameValue && !control.type().selects(item.element()));
            return null;
        }
        String refusal = answer.refusal();
        if ((phase != Phase.SELECTING && phase != Phase.EXECUTING)
                || (refusal == null && answer.cause() != Asdu.CONFIRMATION)) {
            return null;
        }
        boolean selecting = phase == Phase.SELECTING;
        boolean sameStep = control.type().selects(item.element()) == selecting;
        if (refusal != null && (selecting || (sameStep && sameValue))) {
            result.complete(new Connector.Result(
                    false, station.name() + " refused the " + (selecting ? "select" : "execute") + ": " + refusal));
        } else if (!sameStep || !sameValue) {
            // It may have taken a select for an execute.
            phase = Phase.EXECUTING;
            return "its answer does not mirror the " + (selecting ? "select" : "execute");
        } else if (selecting) {
            enter(Phase.SELECTED);
        } else {
            phase = Phase.ACCEPTED;
        }
        return null;
    }

    /** One that does not mirror the execute may be an earlier command's. */
    private void terminated(boolean negative, boolean mirrors) {
        if (phase == Phase.ACCEPTED && negative) {
            fail("it accepted the command, and then reported a failure");
        } else if (phase == Phase.ACCEPTED && mirrors) {
            phase = Phase.TERMINATED;
        }
    }

    /** Confirms the command if all that it needs has come. */
    void review(Reports reports, Interrogations interrogations) {
        if (phase != Phase.TERMINATED && (phase != Phase.ACCEPTED || control.terminates())) {
            return;
        }
        outdated = outdated == 0 ? interrogations.sent() : outdated;
        if (point.status() == 0 || !control.type().switches() || inPosition(reports, interrogations)) {
            result.complete(new Connector.Result(true, ""));
        }
    }

    /** An event may be from before the command, whatever its time says, so it only prompts an interrogation. */
    private boolean inPosition(Reports reports, Interrogations interrogations) {
        Reports.Latest latest = reports.latest(point.name());
        if (latest == null
                || !(value == 1 ? latest.value().on() : latest.value().off())) {
            return false;
        } else if (latest.answers() && latest.interrogation() > outdated) {
            return true;
        } else if (reports.neverInterrogated(point.name())) {
            Instant time = latest.value().time();
            return time != null && !time.isBefore(executed);
        }
        boolean asked = interrogations.sent() > Math.max(outdated, latest.interrogation());
        if (!asked && !interrogations.pending() && !overdue()) {
            interrogations.check();
        }
        return false;
    }

    /** Whether only the switch's position is missing. */
    boolean awaitsPosition() {
        return outdated != 0;
    }

    /** What it has waited for in vain. */
    String silence() {
        String missing = switch (phase) {
            case WAITING, SELECTED -> "was not ready for the command in time";
            case SELECTING -> "did not answer the select";
            case EXECUTING -> "did not answer the execute";
            case ACCEPTED, TERMINATED ->
                "accepted the command, but did not report "
                        + (phase == Phase.ACCEPTED && control.terminates() ? "its end" : "the new position");
        };
        return "it " + missing;
    }

    void fail(String reason) {
        String text = station.name() + ": " + reason;
        result.completeExceptionally(
                phase.compareTo(Phase.EXECUTING) < 0
                        ? AttemptException.notSent(text)
                        : AttemptException.uncertain(text));
    }
}
