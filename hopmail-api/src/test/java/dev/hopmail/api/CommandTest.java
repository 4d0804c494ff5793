package dev.hopmail.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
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

    @Test
    void orAsAPayloadWithAHostsOwnClock() {
        var command = new Connector.Command(
                "crew#1",
                "crew",
                2,
                "breaker",
                Payload.of("open"),
                "host-1",
                null,
                null,
                () -> Instant.EPOCH,
                () -> false);

        assertThat(Payload.of(command).as(Connector.Command.class).id()).isEqualTo("crew#1");
        assertThat(Payload.forOutside(command).toString()).doesNotContain("clock", "calledOff");
    }

    static final class Setpoint {
        int kilowatts = 5;

        public int getWatts() {
            return kilowatts * 1_000;
        }
    }

    @Test
    void aPayloadReachesADeviceWithoutMarksUnlessItIsNotJson() {
        Payload frame = new Payload("Frame", new byte[] {1, '"', '\t', ':'});

        assertThat(Effect.shared("rtu", "pump", Payload.of(new Setpoint())).command())
                .isEqualTo(Effect.shared("rtu", "pump", new Setpoint()).command());
        assertThat(Effect.shared("rtu", "pump", frame).command()).isEqualTo(frame);
    }
}
