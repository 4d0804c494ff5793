package dev.hopmail.core.call;

import dev.hopmail.core.codec.Union;
import dev.hopmail.core.roster.RosterAnswer;

/** What a call returns. Tags: general 1 to 19, agents 20 to 49, roster 50 upward. */
@Union({ServerAnswer.class, RosterAnswer.class, AgentAnswer.class})
public interface Answer {}
