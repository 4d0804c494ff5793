package dev.hopmail.bridges;

import com.hivemq.client.internal.mqtt.datatypes.MqttBinaryData;
import com.hivemq.client.internal.mqtt.datatypes.MqttTopicImpl;
import com.hivemq.client.internal.mqtt.datatypes.MqttUserPropertyImpl;
import com.hivemq.client.internal.mqtt.datatypes.MqttVariableByteInteger;
import com.hivemq.client.internal.mqtt.message.MqttProperty;
import com.hivemq.client.mqtt.mqtt5.datatypes.Mqtt5UserProperty;
import com.hivemq.client.mqtt.mqtt5.message.Mqtt5MessageType;
import com.hivemq.client.mqtt.mqtt5.message.publish.Mqtt5Publish;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Passes whole packets to the client's decoder, which ends the connection over any flaw in a message, so that the broker
 * would send that one for ever. A message loses the properties that no bridge uses, and all past its first 8 MiB. It gains
 * a first user property, with any flaw that is left.
 */
final class MqttSieve extends ByteToMessageDecoder {
    private static final int MOST_BYTES = 8 << 20;
    private static final int DUP = 0b1000;
    private static final int QOS = 0b0110;

    private @Nullable ByteBuf packet;
    private int toSkip;

    /** Empty if it is sound. */
    static String flawOf(Mqtt5Publish publish) {
        return publish.getUserProperties().asList().getFirst().getValue().toString();
    }

    static List<? extends Mqtt5UserProperty> ownProperties(Mqtt5Publish publish) {
        var all = publish.getUserProperties().asList();
        return all.subList(1, all.size());
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        packet = packet == null ? readPacket(in) : packet;
        int skipped = Math.min(toSkip, in.readableBytes());
        in.skipBytes(skipped);
        toSkip -= skipped;
        if (packet != null && toSkip == 0) {
            out.add(packet);
            packet = null;
        }
    }

    private @Nullable ByteBuf readPacket(ByteBuf in) {
        int start = in.readerIndex();
        int head = in.readUnsignedByte();
        int length = MqttVariableByteInteger.decode(in);
        int kept = Math.min(length, MOST_BYTES);
        if (length == MqttVariableByteInteger.NOT_ENOUGH_BYTES || in.readableBytes() < kept) {
            in.readerIndex(start);
            return null;
        }
        toSkip = length - kept;
        ByteBuf body = in.readSlice(kept);
        ByteBuf front =
                head >> 4 == Mqtt5MessageType.PUBLISH.getCode() ? readFront(head, body, length) : Unpooled.EMPTY_BUFFER;
        int size = front.readableBytes() + body.readableBytes();
        ByteBuf whole = Unpooled.buffer(1 + MqttVariableByteInteger.encodedLength(size) + size)
                .writeByte(head & ~DUP);
        MqttVariableByteInteger.encode(size, whole);
        return whole.writeBytes(front).writeBytes(body);
    }

    /** Reads a message up to its payload, and gives what takes the place of that. */
    private static ByteBuf readFront(int head, ByteBuf body, int length) {
        String flaw = length > MOST_BYTES ? "it has " + length + " bytes, and only its first 8 MiB are kept" : "";
        MqttTopicImpl topic = MqttTopicImpl.decode(body);
        if (topic == null) {
            topic = MqttTopicImpl.of("unknown");
            flaw = "its topic is malformed";
        }
        ByteBuf front = Unpooled.buffer();
        topic.encode(front);
        front.writeBytes(body, (head & QOS) == 0 ? 0 : Short.BYTES);
        ByteBuf properties = Unpooled.buffer().writeByte(MqttProperty.USER_PROPERTY);
        for (String text : List.of("", flaw)) {
            MqttBinaryData.encode(text.getBytes(StandardCharsets.UTF_8), properties);
        }
        int given = MqttVariableByteInteger.decode(body);
        copyUsedProperties(body.readSlice(Math.min(given, body.readableBytes())), properties);
        MqttVariableByteInteger.encode(properties.readableBytes(), front);
        return front.writeBytes(properties);
    }

    private static void copyUsedProperties(ByteBuf from, ByteBuf to) {
        boolean expires = false;
        while (from.isReadable()) {
            switch (from.readByte()) {
                case MqttProperty.USER_PROPERTY -> {
                    MqttUserPropertyImpl sound = MqttUserPropertyImpl.decode(from.slice());
                    if (sound != null) {
                        sound.getName().encode(to.writeByte(MqttProperty.USER_PROPERTY));
                        sound.getValue().encode(to);
                    }
                    MqttBinaryData.decode(from);
                    MqttBinaryData.decode(from);
                }
                case MqttProperty.CONTENT_TYPE, MqttProperty.RESPONSE_TOPIC, MqttProperty.CORRELATION_DATA ->
                    MqttBinaryData.decode(from);
                case MqttProperty.SUBSCRIPTION_IDENTIFIER -> MqttVariableByteInteger.decode(from);
                case MqttProperty.PAYLOAD_FORMAT_INDICATOR -> skip(from, 1);
                case MqttProperty.MESSAGE_EXPIRY_INTERVAL -> {
                    // Only its presence matters, and a second one would be a flaw.
                    if (!expires) {
                        to.writeByte(MqttProperty.MESSAGE_EXPIRY_INTERVAL).writeInt(1);
                    }
                    expires = true;
                    skip(from, Integer.BYTES);
                }
                default -> skip(from, from.readableBytes());
            }
        }
    }

    private static void skip(ByteBuf in, int most) {
        in.skipBytes(Math.min(most, in.readableBytes()));
    }
}
