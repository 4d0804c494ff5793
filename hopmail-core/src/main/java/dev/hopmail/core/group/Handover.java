package dev.hopmail.core.group;

import dev.hopmail.core.log.ReplicatedLog;
import java.util.function.BooleanSupplier;

/**
 * One planned change of leader. The leader briefs its successor, stops taking new work, lets what is under way commit, and
 * only then hands over. An abrupt change loses that work, and its agents must be loaded again.
 *
 * <p>Its limits go by the clock, since a starved leader misses most of its ticks.
 */
final class Handover {
    private static final long FINISHING_NANOS = 100_000_000;
    private static final long TRANSFER_NANOS = 100_000_000;

    /** How long a briefing may go on, and how long its successor then has to answer and to catch up. */
    enum Pace {
        /** The briefing only saves time, so a narrow line need not carry all of it. */
        PLANNED(600_000_000, 2_400_000_000L),
        /** For a leader that holds its group up for as long as it stays. */
        HURRIED(200_000_000, 200_000_000);

        private final long briefingNanos;
        private final long awaitingNanos;

        Pace(long briefingNanos, long awaitingNanos) {
            this.briefingNanos = briefingNanos;
            this.awaitingNanos = awaitingNanos;
        }
    }

    private enum Phase {
        BRIEFING,
        AWAITING,
        FINISHING,
        FINISHED,
        GIVEN_UP
    }

    private final GroupContext<?> context;
    private final Service<?> service;
    private final ReplicatedLog log;
    private final Briefer briefer;
    private final String successor;
    private final BooleanSupplier fit;
    private final Pace pace;
    private final long beganAt;
    /** As the map had it when this began. */
    private final String first;

    private Phase phase = Phase.BRIEFING;
    private long phaseEnd;

    /** {@code fit} is the last check of the successor, just before hosts are stopped. */
    Handover(
            GroupContext<?> context,
            Service<?> service,
            ReplicatedLog log,
            Briefer briefer,
            String successor,
            BooleanSupplier fit,
            Pace pace) {
        this.context = context;
        this.service = service;
        this.log = log;
        this.briefer = briefer;
        this.successor = successor;
        this.fit = fit;
        this.pace = pace;
        this.beganAt = context.env().nanos();
        this.first = firstMember();
        enter(Phase.BRIEFING, pace.briefingNanos);
    }

    private String firstMember() {
        return context.topology().members(context.group()).getFirst();
    }

    /** Whether the roster has chosen yet another member meanwhile. */
    private boolean overruled() {
        return pace == Pace.PLANNED
                && !firstMember().equals(first)
                && !firstMember().equals(successor);
    }

    private void enter(Phase next, long nanos) {
        phase = next;
        phaseEnd = context.env().nanos() + nanos;
    }

    private boolean preparing() {
        return phase == Phase.BRIEFING || phase == Phase.AWAITING;
    }

    /** False once it has been given up, and the service carries on. */
    boolean tick() {
        if (preparing() && overruled()) {
            phase = Phase.GIVEN_UP;
        } else if (context.env().nanos() - phaseEnd >= 0) {
            endPhase();
        }
        if (preparing() && briefer.getsAnswers()) {
            briefer.ask();
        } else if (preparing()) {
            finishIfReady();
        }
        return phase != Phase.GIVEN_UP;
    }

    private void endPhase() {
        switch (phase) {
            case BRIEFING -> {
                briefer.stop();
                enter(Phase.AWAITING, pace.awaitingNanos);
            }
            case FINISHING -> enter(Phase.FINISHED, TRANSFER_NANOS);
            case FINISHED -> {
                phase = Phase.GIVEN_UP;
                service.resumeWork();
            }
            case AWAITING, GIVEN_UP -> phase = Phase.GIVEN_UP;
        }
    }

    /** Hosts are stopped only upon an answer, so never for a successor that stands still. */
    void heard(String member, GroupFrame.Briefed answer) {
        if (preparing() && member.equals(successor) && answer.askedNanos() - beganAt >= 0) {
            briefer.heard(answer);
            if (phase == Phase.AWAITING || (answer.linked() && answer.hosts() >= service.hostsHeard())) {
                finishIfReady();
            }
        }
    }

    private void finishIfReady() {
        if (briefer.done() && log.couldTransferTo(successor) && fit.getAsBoolean()) {
            long millis = (context.env().nanos() - beganAt) / 1_000_000;
            context.env().log("Briefed " + successor + " in " + millis + " ms, with " + briefer.progress());
            enter(Phase.FINISHING, FINISHING_NANOS);
            service.finishWork(() -> {
                if (phase == Phase.FINISHING) {
                    enter(Phase.FINISHED, TRANSFER_NANOS);
                }
            });
        }
    }

    /** Before each flush of the log, since a transfer is tried only once. */
    void beforeLog() {
        if (phase == Phase.FINISHED) {
            log.transferTo(successor);
        }
    }

    /** After each, so that the log's frames go first and find no backlog. */
    void afterLog() {
        if (phase == Phase.BRIEFING) {
            briefer.step();
        }
    }
}
