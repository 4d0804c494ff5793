package dev.hopmail.cli.agent;

import dev.hopmail.client.AgentFilter;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that choose agents. An empty one is refused, since it is most likely a variable that was never set. */
final class FilterOptions {
    @Option(names = "--tag", paramLabel = "NAME=VALUE", description = "Only agents with this tag. May be repeated.")
    private List<String> tags = List.of();

    @Option(names = "--type", paramLabel = "TYPE", description = "Only agents of this type.")
    private @Nullable String type;

    @Option(names = "--host", paramLabel = "HOST", description = "Only agents on this host.")
    private @Nullable String host;

    @Option(names = "--region", paramLabel = "REGION", description = "Only agents on this region's hosts.")
    private @Nullable String region;

    AgentFilter filter(@Nullable String prefix) {
        AgentFilter filter = AgentFilter.all().withTags(tags);
        filter = prefix == null ? filter : filter.withPrefix(prefix);
        filter = type == null ? filter : filter.ofType(type);
        filter = host == null ? filter : filter.onHost(host);
        return region == null ? filter : filter.inRegion(region);
    }
}
