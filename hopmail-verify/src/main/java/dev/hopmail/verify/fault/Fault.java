package dev.hopmail.verify.fault;

/** What can befall the servers in one episode. Something befalls the hosts in each as well. */
public enum Fault {
    KILL,
    PAUSE,
    /** Unsynced writes are dropped, and peers are told nothing. */
    POWER_CUT,
    /** A server is cut off from the others, while clients, and perhaps hosts, still reach it. */
    ISOLATE,
    /** The server that leads the most groups is cut off likewise, and its clock crawls, so it goes on leading. */
    DEPOSE,
    /** Two servers lose each other, and both still reach the third. */
    BRIDGE,
    ONE_WAY,
    KILL_MAJORITY,
    /** A server forgets what it had confirmed, and is then left with a peer that missed it. */
    EMPTY_DISK,
    /** The same, with a copy of its disk from some seconds before. */
    OLD_DISK,
    /** A server's and a host's clocks jump by up to an hour. */
    CLOCK_JUMP,
    /** Half the hosts are drained, and a server is killed while their agents leave. */
    DRAIN,
    /** A fourth server is given its share, while it or another is killed. Then it is removed again. */
    ADD_SERVER,
    /** The agents' code is deployed as a new bundle, a server is killed, and another bundle follows. */
    DEPLOY,
    KILL_EVERYTHING,
    POWER_CUT_EVERYTHING
}
