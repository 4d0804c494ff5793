package dev.hopmail.cli.bridge;

import picocli.CommandLine.Command;

/** {@code hopmail bridge}. Help loads this package without the bridges' jars, so no signature here may name their types. */
@Command(
        name = "bridge",
        description = "Deliver what a Kafka or MQTT broker keeps to agents, once for each position.",
        subcommands = {KafkaCommand.class, MqttCommand.class})
public final class BridgeCommand {
    private BridgeCommand() {}
}
