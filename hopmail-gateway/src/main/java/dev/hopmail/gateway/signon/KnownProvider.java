package dev.hopmail.gateway.signon;

import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSelector;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.source.JWKSetCacheRefreshEvaluator;
import com.nimbusds.jose.jwk.source.JWKSetSource;
import com.nimbusds.jose.jwk.source.JWKSetUnavailableException;
import com.nimbusds.jose.jwk.source.JWKSource;
import com.nimbusds.jose.jwk.source.JWKSourceBuilder;
import com.nimbusds.jose.jwk.source.RateLimitReachedException;
import com.nimbusds.jose.proc.SecurityContext;
import dev.hopmail.core.cluster.SignOn;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** What a server knows of the provider: its description and its keys. Both are read again, and kept through an outage. */
final class KnownProvider implements JWKSource<SecurityContext> {
    private static final Duration FRESH = Duration.ofMinutes(5);
    private static final Duration KEYS_IN_OUTAGE = Duration.ofHours(12);
    private static final Duration KEYS_WAIT = Duration.ofSeconds(12);
    private static final Duration BETWEEN_FETCHES = Duration.ofSeconds(5);

    private final SignOn settings;
    private final JWKSource<SecurityContext> keys;
    private final AtomicLong describedNanos = new AtomicLong(System.nanoTime());

    private volatile Provider provider;
    /** Why the latest fetch of the keys failed, if it did. */
    private volatile @Nullable String failure;

    KnownProvider(SignOn settings) throws IOException {
        this.settings = settings;
        provider = new Provider(settings);
        keys = JWKSourceBuilder.create(new Fetch())
                .cache(FRESH.toMillis(), KEYS_WAIT.toMillis())
                .refreshAheadCache(false)
                .rateLimited(BETWEEN_FETCHES.toMillis())
                .outageTolerant(KEYS_IN_OUTAGE.toMillis())
                .build();
    }

    Provider provider() {
        long last = describedNanos.get();
        if (System.nanoTime() - last > FRESH.toNanos() && describedNanos.compareAndSet(last, System.nanoTime())) {
            describe();
        }
        return provider;
    }

    private void describe() {
        try {
            provider = new Provider(settings);
        } catch (IOException | IllegalArgumentException _) {
            // Its old addresses may still work.
        }
    }

    /** Says that there is no such key only if the provider has just said so. */
    @Override
    public List<JWK> get(JWKSelector selector, @Nullable SecurityContext context) throws KeySourceException {
        List<JWK> found;
        try {
            found = keys.get(selector, context);
        } catch (RateLimitReachedException _) {
            found = List.of();
        }
        String why = failure;
        if (found.isEmpty() && why != null) {
            throw new KeySourceException(why);
        }
        return found;
    }

    private final class Fetch implements JWKSetSource<SecurityContext> {
        @Override
        public JWKSet getJWKSet(JWKSetCacheRefreshEvaluator evaluator, long now, @Nullable SecurityContext context)
                throws KeySourceException {
            // The keys may have moved.
            describe();
            try {
                JWKSet fetched = provider.keys();
                failure = null;
                return fetched;
            } catch (IOException | IllegalArgumentException e) {
                failure = String.valueOf(e.getMessage());
                throw new JWKSetUnavailableException(e.getMessage(), e);
            }
        }

        @Override
        public void close() {}
    }
}
