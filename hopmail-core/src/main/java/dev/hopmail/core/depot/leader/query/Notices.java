package dev.hopmail.core.depot.leader.query;

import dev.hopmail.api.DeviceReading;
import dev.hopmail.api.HopFailure;
import dev.hopmail.api.Outcome;
import dev.hopmail.api.Undeliverable;
import dev.hopmail.core.call.Counter;
import dev.hopmail.core.depot.state.Resident;
import dev.hopmail.core.group.GroupContext;
import dev.hopmail.core.mail.Entry;
import java.util.Locale;

/** Counts each outcome, and makes an event of each failure that an agent is told of, since its code may ignore that. */
public final class Notices {
    private final GroupContext<?> context;

    public Notices(GroupContext<?> context) {
        this.context = context;
    }

    public void saved(Resident agent, Entry.Notice notice) {
        switch (notice) {
            case Entry.EffectEnded(long _, Outcome outcome, String _) -> {
                context.count(counterOf(outcome.status()));
                if (outcome.status() != Outcome.Status.CONFIRMED) {
                    failed(
                            "effect-failed",
                            agent,
                            outcome.id() + " on " + outcome.device(),
                            outcome.status(),
                            outcome.detail());
                }
            }
            case Entry.ReadEnded(long _, DeviceReading reading, String _) -> {
                context.count(counterOf(reading.status()));
                if (reading.status() != DeviceReading.Status.ANSWERED) {
                    failed(
                            "read-failed",
                            agent,
                            reading.id() + " of " + reading.device(),
                            reading.status(),
                            reading.detail());
                }
            }
            case Entry.Returned(long _, Undeliverable mail, String _) ->
                context.event(
                        "mail-returned",
                        agent.name,
                        "its message to " + mail.receiver() + " came back: " + mail.reason());
            case Entry.HopFailed(long _, HopFailure hop, String _) ->
                context.event("hop-failed", agent.name, "its hop to " + hop.host() + " failed: " + hop.reason());
        }
    }

    private void failed(String kind, Resident agent, String what, Enum<?> status, String detail) {
        context.event(kind, agent.name, what + " ended as " + status.name().toLowerCase(Locale.ROOT) + ": " + detail);
    }

    private static Counter counterOf(Outcome.Status status) {
        return switch (status) {
            case CONFIRMED -> Counter.EFFECTS_CONFIRMED;
            case REFUSED -> Counter.EFFECTS_REFUSED;
            case EXPIRED -> Counter.EFFECTS_EXPIRED;
            case UNKNOWN -> Counter.EFFECTS_UNKNOWN;
        };
    }

    private static Counter counterOf(DeviceReading.Status status) {
        return switch (status) {
            case ANSWERED -> Counter.EFFECTS_CONFIRMED;
            case REFUSED -> Counter.EFFECTS_REFUSED;
            case EXPIRED -> Counter.EFFECTS_EXPIRED;
        };
    }
}
