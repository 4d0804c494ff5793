package dev.hopmail.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

class AddressChoiceTest {
    private static final InetSocketAddress FIRST = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 7400);
    private static final InetSocketAddress SECOND = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.2"), 7400);

    @Test
    void anAddressIsKeptUntilItFailsInWhateverOrderTheNameGivesThem() {
        AddressChoice choice = new AddressChoice();
        assertThat(choice.order("server", List.of(FIRST, SECOND))).startsWith(FIRST);

        choice.failed("server", FIRST);
        choice.failed("server", FIRST);
        assertThat(choice.order("server", List.of(FIRST, SECOND))).startsWith(SECOND);
        assertThat(choice.order("server", List.of(SECOND, FIRST))).startsWith(SECOND);

        choice.failed("server", SECOND);
        assertThat(choice.order("server", List.of(SECOND, FIRST))).startsWith(FIRST);
    }
}
