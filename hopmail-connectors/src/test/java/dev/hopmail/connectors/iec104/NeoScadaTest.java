package dev.hopmail.connectors.iec104;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.PointValue;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.TimeZone;
import java.util.concurrent.CopyOnWriteArrayList;
import org.eclipse.neoscada.protocol.iec60870.ProtocolOptions;
import org.eclipse.neoscada.protocol.iec60870.apci.MessageChannel;
import org.eclipse.neoscada.protocol.iec60870.asdu.ASDUHeader;
import org.eclipse.neoscada.protocol.iec60870.asdu.MessageManager;
import org.eclipse.neoscada.protocol.iec60870.asdu.message.DataTransmissionMessage;
import org.eclipse.neoscada.protocol.iec60870.asdu.message.InterrogationCommand;
import org.eclipse.neoscada.protocol.iec60870.asdu.message.MeasuredValueShortFloatingPointTimeSingle;
import org.eclipse.neoscada.protocol.iec60870.asdu.message.MessageRegistrator;
import org.eclipse.neoscada.protocol.iec60870.asdu.message.SetPointCommandShortFloatingPoint;
import org.eclipse.neoscada.protocol.iec60870.asdu.message.SingleCommand;
import org.eclipse.neoscada.protocol.iec60870.asdu.message.SinglePointInformationSequence;
import org.eclipse.neoscada.protocol.iec60870.asdu.message.SinglePointInformationTimeSingle;
import org.eclipse.neoscada.protocol.iec60870.asdu.types.ASDUAddress;
import org.eclipse.neoscada.protocol.iec60870.asdu.types.CauseOfTransmission;
import org.eclipse.neoscada.protocol.iec60870.asdu.types.InformationObjectAddress;
import org.eclipse.neoscada.protocol.iec60870.asdu.types.QualityInformation;
import org.eclipse.neoscada.protocol.iec60870.asdu.types.StandardCause;
import org.eclipse.neoscada.protocol.iec60870.asdu.types.Value;
import org.eclipse.neoscada.protocol.iec60870.server.Server;
import org.eclipse.neoscada.protocol.iec60870.server.ServerModule;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Against Eclipse NeoSCADA's outstation, whose framing and encoding were written elsewhere. */
@Timeout(120)
final class NeoScadaTest implements ServerModule {
    private static final Instant TIME = Instant.parse("2026-03-04T05:06:07.089Z");

    private final List<String> executed = new CopyOnWriteArrayList<>();
    private volatile boolean closed;

    @Override
    public void initializeServer(Server server, MessageManager manager) {
        new MessageRegistrator().register(manager);
    }

    @Override
    public void dispose() {}

    @Override
    public void initializeChannel(SocketChannel channel, MessageChannel messages) {
        channel.pipeline().addLast(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object message) {
                answersTo(message).forEach(answer -> {
                    var _ = context.writeAndFlush(answer);
                });
            }
        });
    }

    private static ASDUHeader header(StandardCause cause) {
        return new ASDUHeader(new CauseOfTransmission(cause), ASDUAddress.valueOf(1));
    }

    private static <T> Value<T> value(T value) {
        return new Value<>(value, TIME.toEpochMilli(), QualityInformation.OK);
    }

    private List<?> answersTo(Object message) {
        ASDUHeader spontaneous = header(StandardCause.SPONTANEOUS);
        return switch (message) {
            case InterrogationCommand ask ->
                List.of(
                        ask.mirror(StandardCause.ACTIVATION_CONFIRM),
                        SinglePointInformationSequence.create(
                                new InformationObjectAddress(1001),
                                header(StandardCause.STATION_REQUEST),
                                List.of(value(true), value(closed))),
                        ask.mirror(StandardCause.ACTIVATION_TERMINATION));
            // It calls every command an execute, and gives the select bit as the top of the qualifier.
            case SingleCommand command
            when command.getType() >= 32 -> {
                executed.add("select");
                yield List.of(command.mirror(StandardCause.ACTIVATION_CONFIRM, true));
            }
            case SingleCommand command -> {
                executed.add("single " + command.getState());
                closed = command.getState();
                yield List.of(
                        command.mirror(StandardCause.ACTIVATION_CONFIRM, true),
                        SinglePointInformationTimeSingle.create(
                                spontaneous, new InformationObjectAddress(1002), value(command.getState())),
                        command.mirror(StandardCause.ACTIVATION_TERMINATION, true));
            }
            case SetPointCommandShortFloatingPoint command -> {
                executed.add("float " + command.getValue());
                yield List.of(
                        command.mirror(StandardCause.ACTIVATION_CONFIRM, true),
                        MeasuredValueShortFloatingPointTimeSingle.create(
                                spontaneous, new InformationObjectAddress(3001), value(command.getValue())));
            }
            default ->
                message == DataTransmissionMessage.REQUEST_START
                        ? List.of(DataTransmissionMessage.CONFIRM_START)
                        : List.of();
        };
    }

    private interface Trial {
        void run(Bench bench) throws InterruptedException;
    }

    @SuppressWarnings("try")
    private void against(String settings, Trial trial) throws Exception {
        // It cannot say which port it was given. A socket that does not listen keeps others off one, and lets it in.
        Socket holder = new Socket();
        holder.setReuseAddress(true);
        holder.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0));
        int port = holder.getLocalPort();
        ProtocolOptions.Builder options = new ProtocolOptions.Builder();
        options.setTimeZone(TimeZone.getTimeZone(ZoneOffset.UTC));
        try (holder;
                Server _ = new Server(
                        new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port),
                        options.build(),
                        List.of(this));
                Bench bench = new Bench(port, settings)) {
            trial.run(bench);
        }
    }

    @Test
    void interrogationCommandsAndEventsWork() throws Exception {
        against("points.tap.select=false", bench -> {
            assertThat(List.of(bench.events.take(), bench.events.take()))
                    .containsExactly(
                            new PointValue("s1", 1, List.of(), null, true),
                            new PointValue("s2", 0, List.of(), null, true));
            for (int i = 0; i < 20; i++) {
                assertThat(bench.operate("s2", i % 2 == 0)).isEqualTo("CONFIRMED");
                assertThat(bench.nextChange()).isEqualTo(new PointValue("s2", 1 - i % 2, List.of(), TIME, false));
            }
            assertThat(bench.operate("tap", 2.5)).isEqualTo("CONFIRMED");
            assertThat(bench.nextChange()).isEqualTo(new PointValue("tap", 2.5, List.of(), TIME, false));
            assertThat(executed)
                    .hasSize(41)
                    .startsWith("select", "single true", "select", "single false")
                    .endsWith("float 2.5");
            assertThat(bench.unique).hasSize(21);
            assertThat(bench.used)
                    .as("equal events on one connection are no repeats")
                    .hasSize(1);
        });
    }
}
