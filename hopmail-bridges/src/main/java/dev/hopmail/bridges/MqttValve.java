package dev.hopmail.bridges;

import com.hivemq.client.internal.mqtt.MqttClientConnectionConfig;
import com.hivemq.client.internal.mqtt.codec.decoder.MqttDecoder;
import com.hivemq.client.internal.mqtt.codec.encoder.MqttEncoder;
import com.hivemq.client.internal.mqtt.message.ping.MqttPingResp;
import com.hivemq.client.mqtt.lifecycle.MqttClientConnectedContext;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.lang.reflect.Method;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds a broker back by reading no more, while pings and acknowledgments go on. The client has no way to do that, and a
 * receive maximum does not: Mosquitto 2.0.11 sends a backlog whatever is unacknowledged.
 */
final class MqttValve extends ChannelDuplexHandler {
    private final BooleanSupplier hasRoom;
    private final Queue<Object> packets = new ArrayDeque<>();
    private volatile @Nullable ChannelHandlerContext place;
    private boolean open;
    private boolean heard;

    /** {@code hasRoom} is asked on the connection's thread. */
    MqttValve(BooleanSupplier hasRoom) {
        this.hasRoom = hasRoom;
    }

    /** The client shows its channel only once its decoder has read the CONNACK, and may hold what came behind that. */
    void install(MqttClientConnectedContext connected) {
        var connection = (MqttClientConnectionConfig)
                connected.getClientConfig().getConnectionConfig().orElseThrow();
        ChannelPipeline pipeline = connection.getChannel().pipeline();
        ByteBuf early = undecoded(pipeline.get(MqttDecoder.class));
        pipeline.addBefore(MqttDecoder.NAME, null, new MqttSieve()).addBefore(MqttDecoder.NAME, null, this);
        pipeline.context(MqttEncoder.NAME).fireChannelRead(early.readBytes(early.readableBytes()));
        reopenAfter(() -> open = true);
    }

    private static ByteBuf undecoded(ByteToMessageDecoder decoder) {
        try {
            Method buffer = ByteToMessageDecoder.class.getDeclaredMethod("internalBuffer");
            buffer.setAccessible(true);
            return (ByteBuf) buffer.invoke(decoder);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this Netty keeps a decoder's bytes elsewhere", e);
        }
    }

    /** Runs a task on the connection's thread, and then passes on what has room. From any thread. */
    void reopenAfter(Runnable task) {
        ChannelHandlerContext context = place;
        try {
            if (context != null) {
                context.executor().execute(() -> {
                    task.run();
                    pass(context);
                });
            }
        } catch (RejectedExecutionException _) {
            // The connection has ended.
        }
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        place = context;
        showLife(context);
    }

    /** The client takes only whole packets for signs of life. */
    private void showLife(ChannelHandlerContext context) {
        if (!context.channel().isActive()) {
            return;
        }
        if (heard || !packets.isEmpty()) {
            context.fireChannelRead(MqttPingResp.INSTANCE);
        }
        heard = false;
        var _ = context.executor().schedule(() -> showLife(context), 500, TimeUnit.MILLISECONDS);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object packet) {
        packets.add(packet);
        pass(context);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        heard = true;
        context.fireChannelReadComplete();
    }

    /** A decoder that got nothing from a read asks for another. */
    @Override
    public void read(ChannelHandlerContext context) {
        if (packets.isEmpty()) {
            context.read();
        }
    }

    private void pass(ChannelHandlerContext context) {
        while (open && !packets.isEmpty() && hasRoom.getAsBoolean()) {
            context.fireChannelRead(packets.remove());
        }
        context.channel().config().setAutoRead(packets.isEmpty());
    }
}
