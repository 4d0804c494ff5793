package dev.hopmail.gateway.api;

import dev.hopmail.api.Arrival;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.client.Location;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;

/** An {@link AgentInfo} as the API tells it. */
record AgentView(
        String name,
        String type,
        Location location,
        AgentInfo.Phase phase,
        String problem,
        long turns,
        int mailbox,
        int outbox,
        int lanes,
        int timers,
        int unfinishedEffects,
        long stateBytes,
        List<Hop> trail,
        List<Waiting> waiting,
        List<AgentInfo.PendingEffect> effects,
        String etag) {
    record Hop(Instant time, String host, long incarnation, Arrival.Cause cause) {}

    record Waiting(String sender, String kind, int bytes, Instant sent) {}

    static AgentView of(AgentInfo info, EntityTags tags) {
        return new AgentView(
                info.name(),
                info.type(),
                info.location(),
                info.phase(),
                info.problem(),
                info.turns(),
                info.mailbox(),
                info.outbox(),
                info.lanes(),
                info.timers(),
                info.unfinishedEffects(),
                info.stateBytes(),
                info.trail().stream()
                        .map(hop -> new Hop(time(hop.micros()), hop.host(), hop.incarnation(), hop.cause()))
                        .toList(),
                info.waiting().stream()
                        .map(mail -> new Waiting(mail.sender(), mail.kind(), mail.bytes(), time(mail.sentMicros())))
                        .toList(),
                info.effects(),
                tags.of(EntityTags.Subject.agent(info.name()), info.orders()));
    }

    static Instant time(long micros) {
        return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
    }
}
