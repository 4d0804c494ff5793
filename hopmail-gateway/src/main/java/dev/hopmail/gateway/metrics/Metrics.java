package dev.hopmail.gateway.metrics;

import dev.hopmail.runtime.log.ProcessLog;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.prometheus.metrics.model.registry.MultiCollector;
import java.time.Duration;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** All that a server tells Prometheus: its members, its HTTP requests and its JVM. */
public final class Metrics implements AutoCloseable {
    public static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";
    private static final Duration[] BUCKETS =
            Stream.of(5, 25, 100, 1000, 10_000).map(Duration::ofMillis).toArray(Duration[]::new);

    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final JvmGcMetrics collections = new JvmGcMetrics();

    public Metrics(Supplier<OwnMembers> members) {
        Stream.of(
                        collections,
                        new JvmMemoryMetrics(),
                        new JvmThreadMetrics(),
                        new ProcessorMetrics(),
                        new FileDescriptorMetrics(),
                        new UptimeMetrics())
                .forEach(binder -> binder.bindTo(registry));
        FunctionCounter.builder("hopmail.log.lines.dropped", ProcessLog.class, _ -> ProcessLog.droppedLines())
                .description("Log lines that were dropped because their reader did not keep up")
                .register(registry);
        MultiCollector collector = () -> MemberMetrics.of(members.get());
        registry.getPrometheusRegistry().register(collector);
    }

    /** The route is a pattern and never a path, which would make a series for each agent. */
    public void served(String route, int status, long nanos) {
        Timer.builder("hopmail.http.request.duration")
                .description("Time to answer an API request")
                .tag("route", route)
                .tag("status", String.valueOf(status))
                .serviceLevelObjectives(BUCKETS)
                .register(registry)
                .record(Duration.ofNanos(nanos));
    }

    public String scrape() {
        return registry.scrape();
    }

    @Override
    public void close() {
        collections.close();
        registry.close();
    }
}
