package dev.hopmail.gateway.status;

import dev.hopmail.core.client.ClientNode;
import dev.hopmail.gateway.http.Document;
import dev.hopmail.gateway.http.Json;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Polls the cluster about once a second while anyone is looking, and never otherwise. */
public final class StatusFeed {
    /** Just under the console's interval, so that a lone viewer gets a new poll each time. */
    private static final Duration LIFE = Duration.ofMillis(900);
    /** Averages over a longer time would pass for the present. */
    private static final long RATE_WINDOW_NANOS = Duration.ofMinutes(1).toNanos();

    private final Supplier<Sample> sampler;
    private final Fresh<Document> document = new Fresh<>(LIFE, System::nanoTime, this::poll);
    /** Touched only by {@link #poll}, which never overlaps itself. */
    private @Nullable Sample last;

    public StatusFeed(Supplier<Sample> sampler) {
        this.sampler = sampler;
    }

    public static StatusFeed of(ClientNode client) {
        return new StatusFeed(() -> Sample.take(client));
    }

    /** A {@link StatusView}, encoded. */
    public Document latest() {
        return document.get();
    }

    private Document poll() {
        Sample sample = sampler.get();
        Rates rates =
                last == null || sample.nanos() - last.nanos() > RATE_WINDOW_NANOS ? null : Rates.between(last, sample);
        last = sample;
        return Document.of(
                "application/json", Json.MAPPER.writeValueAsBytes(StatusView.of(sample, Instant.now(), rates)));
    }
}
