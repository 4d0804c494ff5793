package dev.hopmail.core.depot.state.compat;

/** Each way in which log entries of an earlier format are applied otherwise than today's, with the formats that have it. */
public enum OldRule {
    /** No part of a mailbox was kept for those whom its agent waits for. */
    NO_MAILBOX_RESERVE(1, 1),

    /** Mail from the district could take all the room in a mailbox. */
    LOCAL_MAIL_FILLS_MAILBOX(1, 2),

    /** A turn was not checked against its agent's limits as it committed. */
    TURNS_UNCHECKED(1, 2),

    /** No host was chosen for effects, so none held a hop or called an agent back. */
    EFFECTS_UNBOUND(1, 2),

    /** Attempts at an effect had no numbers. */
    ATTEMPTS_UNCOUNTED(1, 2),

    /** A failed creation took all the mail behind it back too. */
    FAILED_CREATION_RETURNS_ALL(1, 2),

    /** No lanes were kept for each client beyond an agent's limit. */
    NO_RESERVED_LANES(1, 2),

    /** A refused order was not remembered. */
    REFUSALS_FORGOTTEN(1, 2),

    /** A skip named nothing, and kept nothing. */
    SKIPS_UNNAMED(1, 2),

    /** A request for a hop was kept as {@link Format3HopRules} has it. */
    HOP_REQUESTS_DEFER(3, 3),

    /** A command was not bound to the host that its agent had asked for, and no turn was put off. */
    NO_GOAL(1, 3),

    /** The leader guessed whether an agent had run on the host that it hopped to. */
    DIVERSIONS_GUESSED(1, 3),

    /** It was not kept who had an attempt, and a retry's refusal settled an earlier one. */
    ATTEMPTS_WITHOUT_HOLDERS(1, 3),

    /** An order named no count, and one that had been done already was not remembered. */
    ORDERS_UNCOUNTED(1, 3),

    /** A retry did not wait for its turn. */
    RETRIES_UNAWAITED(1, 3),

    /** One recall could replace another, and a refusal returned mail that was to be discarded. */
    RECALLS_UNGUARDED(1, 3),

    /** A purge dropped returned mail too. */
    PURGE_DROPS_RETURNS(1, 3),

    /** An agent that had ended refused to reopen a lane. */
    ENDED_AGENT_OPENS_NO_LANE(1, 3),

    /** The replies that lanes remember had no bound in bytes. */
    REPLIES_UNBOUNDED(1, 3),

    /** A creation did not note where its turn's mail ended. */
    CREATIONS_UNMARKED(1, 3),

    /** A host's death counted against each of its agents, whatever that had to run. */
    EVERY_DEATH_COUNTS(1, 3),

    /** A creation behind a backlog of its creator's mail came back at once. */
    NO_CREATION_BEHIND_BACKLOG(3, 4),

    /** One answer returned all the mail for a retired agent, however much that was. */
    RETURNS_UNBOUNDED(1, 4),
    /** Mail was refused and turns were fenced as they committed, by {@link QueueCaps}. */
    QUEUES_CAPPED(1, 4),

    /** A hop or a move could take an agent to the host of an effect that was about to be refused. */
    HOPS_OVERTAKE_REFUSALS(1, 4),

    /** Nothing was written to feeds, and no notice had a cause. */
    NO_HISTORY(1, 4),

    /** Deaths during different inputs added up. */
    STRIKES_ACROSS_INPUTS(1, 4),

    /** A source's mark had fewer samples and no holes, and any record that it lacked counted as a restart. */
    MARKS_WITHOUT_HOLES(5, 6),
    /** A source had no epochs, and restarts and standbys were guessed at, as {@link Format7Marks} has it. */
    SOURCES_GUESSED(5, 7),
    /** Any source named {@code NAME/BOOT} was taken for that boot of {@code NAME}, however lately it had begun. */
    NAMES_PASS_FOR_BOOTS(8, 8),

    /** A departure read its whole mailbox, for records of a forgotten source that pass for a lane's letters. */
    STRAYS_SEARCHED(1, 8),

    /** Any two names that differed at all were two people's. */
    NAMESAKES_APPROVE(1, 8),
    /** A hop or a move ended a stranded command itself, though a restore might have locked its device. */
    HOPS_PASS_LOCKS(1, 8),
    /** A retirement cancelled the step of an empty group. */
    RETIREMENT_CANCELS_STEPS(1, 8),

    /** A client's oldest closed lane was forgotten to make room for another. */
    CLOSED_LANES_EVICTED(1, 6),
    /** A broadcast's mail could be dropped without its courier's knowledge. */
    COURIERS_MAIL_DISCARDED(1, 6),
    /** A command was resolved as not acted without a word on requests that might be on their way. */
    PATHS_UNDOUBTED(1, 6),
    /** It was not kept how a move or a retry had ended. */
    ORDER_ENDS_FORGOTTEN(1, 6),
    /** A depot kept no count of the agents that a canary had paused. */
    CANARY_HARM_UNCOUNTED(1, 6),
    /** Hosts that were only lost could pause an agent, and two made it announce its turns. */
    LOSSES_PAUSE(1, 6),
    /** It was not kept what mail an agent had at its latest moves. */
    MOVES_UNNUMBERED(1, 6),
    /** A second rescue replaced a diversion of which its agent had yet to hear. */
    DIVERSIONS_FORGOTTEN(1, 6),
    /** A lane remembered a digest of a message's spelling, which the depot made. */
    DIGESTS_OF_SPELLING(1, 4);

    private final int first;
    private final int last;

    OldRule(int first, int last) {
        this.first = first;
        this.last = last;
    }

    public boolean holdsIn(int format) {
        return format <= last && format >= first;
    }
}
