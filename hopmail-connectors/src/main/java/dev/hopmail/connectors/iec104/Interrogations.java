package dev.hopmail.connectors.iec104;

import java.time.Instant;

/** One connection's interrogations, numbered from 1. One runs at a time, and one that is not taken up is sent again. */
final class Interrogations {
    private static final long FIRST_PAUSE_NANOS = 1_000_000_000L;
    private static final long LONGEST_PAUSE_NANOS = 60_000_000_000L;
    // After so many, the station is taken for one that has no interrogation.
    private static final int MOST_REFUSALS = 4;

    private final Station station;
    private long sent;
    private Instant sentAt = Instant.MIN;
    /** The latest that has run to its end. */
    private long finished;
    /** The first that shows the station as it is since it last started. */
    private long first = 1;

    private boolean running;
    private boolean takenUp;
    private boolean due = true;
    /** Whether agents are owed every value of the next, and of the one that runs. */
    private boolean nextInFull = true;

    private boolean inFull;
    private int refusals;
    private long progressNanos = System.nanoTime();

    Interrogations(Station station) {
        this.station = station;
    }

    /** For the host's own sake, so only its changes are events. */
    void check() {
        due = true;
    }

    void refresh() {
        due = true;
        nextInFull = true;
    }

    /** One that the station has not yet taken up has crossed this word, and does as well as a new one. */
    void stationRestarted() {
        if (running && !takenUp) {
            first = sent;
            inFull = true;
        } else {
            first = sent + 1;
            running = false;
            refusals = 0;
            refresh();
        }
    }

    void proceed(Session session) {
        long pause = refusals == 0 ? 0 : Math.min(FIRST_PAUSE_NANOS << Math.min(refusals - 1, 16), LONGEST_PAUSE_NANOS);
        if (due && !running && idleNanos() >= pause && session.canSend()) {
            sent++;
            sentAt = Instant.now();
            running = true;
            takenUp = false;
            due = false;
            inFull = nextInFull;
            nextInFull = false;
            progressNanos = System.nanoTime();
            session.send(station.request(Asdu.INTERROGATION, Asdu.ACTIVATION, 0, new byte[] {Asdu.WHOLE_STATION}));
        }
    }

    /** Says whether that report answers the one that runs. Some stations leave the originator out of their reports. */
    boolean answeredBy(Asdu report) {
        boolean answers = running
                && report.cause() == Asdu.INTERROGATED
                && (report.originator() == station.originator() || report.originator() == 0);
        if (answers) {
            progress();
        }
        return answers;
    }

    /** Takes the station's word on the interrogation itself. */
    void heard(Asdu answer) {
        if (running && (answer.refusal() != null || answer.cause() == Asdu.TERMINATION)) {
            end(answer.refusal() == null);
        } else if (running) {
            progress();
        }
    }

    private void progress() {
        takenUp = true;
        progressNanos = System.nanoTime();
    }

    /** Gives up one that has stalled, and says whether it did. */
    boolean stalled() {
        boolean stalled = running && idleNanos() > station.timers().t1().toNanos();
        if (stalled) {
            end(takenUp);
        }
        return stalled;
    }

    private void end(boolean answered) {
        running = false;
        progressNanos = System.nanoTime();
        refusals = answered ? 0 : refusals + 1;
        finished = answered || refusals >= MOST_REFUSALS ? sent : finished;
        due |= !answered;
        nextInFull |= !answered && inFull;
    }

    long idleNanos() {
        return System.nanoTime() - progressNanos;
    }

    long sent() {
        return sent;
    }

    Instant sentAt() {
        return sentAt;
    }

    long finished() {
        return finished;
    }

    /** Whether the station has said all that it will of its points. */
    boolean complete() {
        return finished >= first;
    }

    /** Whether the station is answering one. */
    boolean underWay() {
        return running && (takenUp || refusals == 0);
    }

    /** Whether commands must wait, as some stations want. They do not for one that it may never take up. */
    boolean busy() {
        return underWay() || (due && refusals == 0);
    }

    /** Whether one runs or is to come. */
    boolean pending() {
        return running || due;
    }

    boolean inFull() {
        return inFull;
    }
}
