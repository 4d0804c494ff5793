package dev.hopmail.runtime.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PortsTest {
    @Test
    void anAddressIsNotGivenOutAgainWhileItsServerIsDown() throws IOException {
        List<String> addresses = new ArrayList<>(Ports.free(150));
        addresses.addAll(Ports.free(150));

        assertThat(addresses).doesNotHaveDuplicates();
    }
}
