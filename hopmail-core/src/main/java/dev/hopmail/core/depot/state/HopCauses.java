package dev.hopmail.core.depot.state;

import org.jspecify.annotations.Nullable;

/** The causes of the hop that an agent has asked for, and of the arrival that it has yet to hear of. */
public record HopCauses(@Nullable String asked, @Nullable String arrived) {
    static @Nullable String ofArrival(Resident agent) {
        return agent.hopCauses == null ? null : agent.hopCauses.arrived;
    }

    static @Nullable String ofRequest(Resident agent) {
        return agent.hopCauses == null ? null : agent.hopCauses.asked;
    }

    static void asked(Resident agent, @Nullable String cause) {
        set(agent, cause, ofArrival(agent));
    }

    static void reached(Resident agent) {
        set(agent, null, ofRequest(agent));
    }

    static void heard(Resident agent) {
        set(agent, ofRequest(agent), null);
    }

    private static void set(Resident agent, @Nullable String asked, @Nullable String arrived) {
        agent.hopCauses = asked == null && arrived == null ? null : new HopCauses(asked, arrived);
    }
}
