package dev.hopmail.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class CommandTest {
    @Test
    void aConnectorCanPassACommandOnAsJson() {
        var command = new Connector.Command("crew#1", "crew", 2, "breaker", Payload.of("open"));

        String json = JsonMapper.shared().writeValueAsString(command);
        Connector.Command read = JsonMapper.shared().readValue(json, Connector.Command.class);

        assertThat(json).doesNotContain("clock", "calledOff");
        assertThat(read).isEqualTo(command);
        assertThat(read.late()).isFalse();
    }
}
