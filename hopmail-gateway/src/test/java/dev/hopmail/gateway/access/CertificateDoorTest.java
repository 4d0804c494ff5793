package dev.hopmail.gateway.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.core.cluster.Policy;
import dev.hopmail.core.node.Identity;
import dev.hopmail.gateway.http.HttpProblem;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CertificateDoorTest {
    private static Identity reader(int number) {
        return new Identity(Identity.Role.READ, "reader-" + number);
    }

    @Test
    void aFullGatewayRefusesNewCallersAndKeepsThoseThatItHas() {
        List<Identity> connected = new ArrayList<>();
        CertificateDoor door =
                new CertificateDoor(_ -> false, _ -> false, _ -> null, () -> Policy.NONE, Optional::empty, caller -> {
                    connected.add(caller);
                    return null;
                });
        IntStream.range(0, 256).forEach(number -> door.clientFor(reader(number)));

        assertThatThrownBy(() -> door.clientFor(reader(256)))
                .isInstanceOf(HttpProblem.class)
                .hasMessageContaining("256 identities");
        door.clientFor(reader(0));
        assertThat(connected).hasSize(256).doesNotHaveDuplicates();
    }
}
