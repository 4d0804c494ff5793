package dev.hopmail.bench;

import dev.hopmail.bench.crew.Participant;
import dev.hopmail.bench.crew.Seating;
import dev.hopmail.bench.deploy.Deployment;
import dev.hopmail.bench.report.BenchReport;
import java.io.IOException;
import java.util.function.Consumer;

/** Runs this machine's part of a deployment, and leaves nothing behind. */
public final class Bench {
    private Bench() {}

    /** Leads a run. Whatever goes wrong once it has begun is in the report, which {@code publish} gets before any cleaning up. */
    public static BenchReport lead(
            Deployment deployment, Seating seating, Consumer<String> progress, Consumer<BenchReport> publish)
            throws IOException, InterruptedException {
        return with(deployment, seating, participant -> new Coordinator(participant, progress).run(publish));
    }

    /** Takes part in a run that another machine leads, and returns its exit status. */
    public static int follow(Deployment deployment, Seating seating) throws IOException, InterruptedException {
        return with(deployment, seating, participant -> participant.serve(Coordinator.GATHERING));
    }

    private interface Part<T> {
        T play(Participant participant) throws IOException, InterruptedException;
    }

    private static <T> T with(Deployment deployment, Seating seating, Part<T> part)
            throws IOException, InterruptedException {
        try (Participant participant = new Participant(deployment, seating)) {
            Thread onSignal = new Thread(participant::close);
            Runtime.getRuntime().addShutdownHook(onSignal);
            try {
                return part.play(participant);
            } finally {
                participant.close();
                Runtime.getRuntime().removeShutdownHook(onSignal);
            }
        }
    }
}
