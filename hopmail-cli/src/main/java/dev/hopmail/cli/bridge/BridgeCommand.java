package dev.hopmail.cli.bridge;

import picocli.CommandLine.Command;

/** {@code hopmail bridge}. Help loads this package without the bridges' jars, so no signature here may name their types. */
@Command(
        name = "bridge",
        description = "Deliver the records of Kafka or MQTT to agents, exactly once.",
        subcommands = {KafkaCommand.class, MqttCommand.class})
public final class BridgeCommand {
    private BridgeCommand() {}
}
