package dev.hopmail.core.uplink;

import dev.hopmail.api.Arrival;
import org.jspecify.annotations.Nullable;

/**
 * What a host needs to run an agent. Its mail follows separately.
 *
 * @param effects how many it has ever recorded
 * @param goal where its effects on local connectors are bound, unless they name a host
 * @param hopAsked it has asked to hop to that host, and has not arrived
 * @param careful it may have killed hosts, so each turn must be announced and run alone
 */
public record WorkingCopy(
        String name,
        String type,
        long incarnation,
        long turns,
        Memory.Image memory,
        @Nullable Arrival arrival,
        long effects,
        int unfinishedEffects,
        boolean retiring,
        boolean careful,
        String goal,
        boolean hopAsked) {}
