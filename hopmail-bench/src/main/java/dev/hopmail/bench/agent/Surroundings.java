package dev.hopmail.bench.agent;

/** All that a bench agent knows from outside its turn. */
public interface Surroundings {
    LoadSchedule script();

    /** This machine's true wall clock at time zero, in microseconds. */
    long zero();

    /** Microseconds since time zero. */
    long now();

    boolean draining(int host);
}
