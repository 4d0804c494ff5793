package dev.hopmail.connectors.iec104;

import dev.hopmail.api.net.MachineNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * One outstation's settings.
 *
 * @param name its name in the device register, under which its events are spooled
 * @param createAs the type with which its events create their agents, or empty
 * @param originator the address by which the host knows its own answers among those to other masters
 * @param timeTags whether commands carry the time, so that the station can refuse a delayed one
 * @param timeout for a select, and again for an execute
 */
public record Station(
        String name,
        String host,
        int port,
        @Nullable Tls tls,
        int commonAddress,
        int originator,
        ZoneId zone,
        boolean timeTags,
        Duration timeout,
        Timers timers,
        String createAs,
        List<Point> points) {
    Asdu request(int type, int cause, int address, byte[] element) {
        return new Asdu(type, cause, false, false, originator, commonAddress, List.of(new Asdu.Item(address, element)));
    }

    /**
     * The standard's parameters.
     *
     * @param t0 to connect
     * @param t1 for a frame to be acknowledged
     * @param t3 of silence, before the line is tested
     * @param k the most frames that may be unacknowledged
     */
    public record Timers(Duration t0, Duration t1, Duration t3, int k) {
        public static final Timers STANDARD =
                new Timers(Duration.ofSeconds(30), Duration.ofSeconds(15), Duration.ofSeconds(20), 12);
    }

    /**
     * Something that is reported, commanded or both.
     *
     * @param status the address at which it is reported, or 0
     * @param agent who gets its events, or empty
     */
    public record Point(
            String name, int status, String agent, @Nullable Control control) {}

    /**
     * How a point is commanded.
     *
     * @param terminates whether the station says when it has finished
     * @param pulse the standard's qualifier of a command to a switch
     */
    public record Control(int address, CommandType type, boolean select, boolean terminates, int pulse) {}

    /** PEM files, which are read for each connection. {@code serverName} is what the station's certificate must name. */
    public record Tls(
            Path authority,
            @Nullable Path certificate,
            @Nullable Path key,
            String serverName) {
        /** May block. */
        public SslContext context() throws SSLException {
            SslContextBuilder builder = SslContextBuilder.forClient()
                    .sslProvider(SslProvider.JDK)
                    .endpointIdentificationAlgorithm("HTTPS")
                    .trustManager(authority.toFile());
            if (!MachineNames.isMatchedByJdk(serverName)) {
                builder.endpointIdentificationAlgorithm(null).trustManager(new NamedTrust(authority, serverName));
            }
            if (certificate != null && key != null) {
                builder.keyManager(certificate.toFile(), key.toFile());
            }
            return builder.build();
        }
    }
}
