package dev.hopmail.core.call;

import dev.hopmail.core.codec.Union;
import dev.hopmail.core.node.Identity;
import dev.hopmail.core.roster.RosterRequest;
import dev.hopmail.core.roster.SupervisorRequest;

/** What a call asks. Tags: servers 1 to 19, agents 20 to 49, roster 50 upward. */
@Union({ServerRequest.class, RosterRequest.class, SupervisorRequest.class, AgentRequest.class})
public interface Request {
    /** The least role that a client needs. */
    Identity.Role needs();
}
