package dev.hopmail.bridges;

import com.hivemq.client.mqtt.datatypes.MqttQos;
import com.hivemq.client.mqtt.mqtt5.message.publish.Mqtt5Publish;
import java.lang.reflect.Field;
import java.util.List;

/** MQTT's DUP flag, which a broker sets on whatever it may have sent before. The HiveMQ client has no accessor for it. */
final class DupFlag {
    private final List<Field> path = List.of(
            field("message.publish.MqttPublish", "confirmable"),
            field("handler.publish.incoming.MqttIncomingPublishConfirmable", "publishWithFlows"),
            field("handler.publish.incoming.MqttStatefulPublishWithFlows", "publish"),
            field("message.publish.MqttStatefulPublish", "dup"));

    private static Field field(String type, String name) {
        try {
            Field field =
                    Class.forName("com.hivemq.client.internal.mqtt." + type).getDeclaredField(name);
            field.setAccessible(true);
            return field;
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this HiveMQ client keeps the DUP flag elsewhere", e);
        }
    }

    /** Only for a message that is acknowledged manually. */
    boolean isSet(Mqtt5Publish publish) {
        if (publish.getQos() == MqttQos.AT_MOST_ONCE) {
            return false;
        }
        try {
            Object value = publish;
            for (Field field : path) {
                value = field.get(value);
            }
            return (Boolean) value;
        } catch (IllegalAccessException e) {
            throw new LinkageError(e.getMessage(), e);
        }
    }
}
