package dev.hopmail.sim.fault;

/** Each kind of fault. A seed draws some of them, since a storm of all kinds leaves the cluster too ill to race. */
public enum Fault {
    LINK_BREAK,
    BAD_WEATHER,
    NARROW_LINE,
    LONG_LINE,
    PARTITION,
    ONE_WAY_PARTITION,
    LEADER_CUT_OFF,
    PAUSE,
    STARVED_SERVER,
    HOST_CRASH,
    SERVER_CRASH,
    CLIENT_CRASH,
    BLACKOUT,
    BLACKOUT_WHILE_SYNCING,
    STRIKE_MID_HOP,
    OLD_DISK,
    EMPTY_DISK,
    DAMAGED_DISK,
    SLOW_DISK,
    FAILED_SYNC,
    MEMBERSHIP_CHANGE,
    CLOCK_JUMP,
    DRAIN,
    SLOW_HANDLERS,
    HOST_MOVE
}
