package dev.hopmail.gateway.status;

import dev.hopmail.core.client.ClientNode;
import dev.hopmail.core.cluster.ClusterMap;
import dev.hopmail.gateway.http.Document;
import dev.hopmail.gateway.http.Json;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Polls the cluster about once a second while anyone is looking, and never otherwise. */
public final class StatusFeed {
    /** Just under the console's interval, so that a lone viewer gets a new poll each time. */
    private static final Duration LIFE = Duration.ofMillis(900);
    /** Averages over a longer time would pass for the present. */
    private static final long RATE_WINDOW_NANOS = Duration.ofMinutes(1).toNanos();

    private final Supplier<Sample> sampler;
    private final Supplier<CompletableFuture<Long>> orders;
    private final Fresh<Poll> latest = new Fresh<>(LIFE, System::nanoTime, this::poll);
    /** Touched only by {@link #poll}, which never overlaps itself. */
    private @Nullable Sample last;

    public StatusFeed(Supplier<Sample> sampler) {
        this(sampler, () -> CompletableFuture.failedFuture(new IllegalStateException("there is no roster")));
    }

    private StatusFeed(Supplier<Sample> sampler, Supplier<CompletableFuture<Long>> orders) {
        this.sampler = sampler;
        this.orders = orders;
    }

    public static StatusFeed of(ClientNode client) {
        return new StatusFeed(() -> Sample.take(client), client::rosterOrders);
    }

    /** One sample. Each form of it is encoded once, if anyone asks for it. */
    public static final class Poll {
        private record Form(boolean brief, boolean quoting) {}

        private final Sample sample;
        private final Instant time = Instant.now();
        private final @Nullable Rates rates;
        private final Map<Form, Document> documents = new ConcurrentHashMap<>();

        private Poll(Sample sample, @Nullable Rates rates) {
            this.sample = sample;
            this.rates = rates;
        }

        /** A {@link StatusView}. Its alerts quote agents only if {@code quoting}. */
        public Document document(boolean brief, boolean quoting) {
            return documents.computeIfAbsent(
                    new Form(brief, quoting), _ -> encoded(StatusView.of(sample, time, rates, brief, quoting)));
        }

        public Document hosts(HostQuery query) {
            return encoded(query.pageOf(sample.summary().hosts()));
        }

        private static Document encoded(Object view) {
            return Document.of("application/json", Json.MAPPER.writeValueAsBytes(view));
        }

        private boolean rosterServes() {
            return sample.summary().groups().stream()
                    .anyMatch(group -> group.id() == ClusterMap.ROSTER && !group.stalled());
        }
    }

    public Poll latest() {
        return latest.get();
    }

    /**
     * The roster's count of orders, or none if it does not answer soon. It is never shared, since it must follow each
     * caller's own last order.
     */
    public OptionalLong orders(Poll poll) {
        return poll.rosterServes()
                ? orders.get()
                        .thenApply(OptionalLong::of)
                        .exceptionally(_ -> OptionalLong.empty())
                        .completeOnTimeout(
                                OptionalLong.empty(), ClientNode.STATUS_QUIET.toMillis(), TimeUnit.MILLISECONDS)
                        .join()
                : OptionalLong.empty();
    }

    private Poll poll() {
        Sample sample = sampler.get();
        Rates rates =
                last == null || sample.nanos() - last.nanos() > RATE_WINDOW_NANOS ? null : Rates.between(last, sample);
        last = sample;
        return new Poll(sample, rates);
    }
}
