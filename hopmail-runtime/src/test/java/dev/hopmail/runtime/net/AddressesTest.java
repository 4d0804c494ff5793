package dev.hopmail.runtime.net;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import org.junit.jupiter.api.Test;

class AddressesTest {
    @Test
    void aServerDoesNotListenOnLoopbackUnlessThatWasMeant() {
        assertThatThrownBy(() -> Addresses.checkReachable(resolving("core-1", "127.0.1.1")))
                .hasMessageContainingAll("core-1 resolves to 127.0.1.1", "/etc/hosts", "--listen=0.0.0.0:7400");
        assertThatNoException().isThrownBy(() -> {
            Addresses.checkReachable(resolving("core-1", "192.0.2.7"));
            Addresses.checkReachable(resolving("localhost", "127.0.0.1"));
            Addresses.checkReachable("127.0.1.1:7400");
            Addresses.checkReachable("[::1]:7400");
        });
    }

    private static InetSocketAddress resolving(String name, String to) throws UnknownHostException {
        return new InetSocketAddress(
                InetAddress.getByAddress(name, InetAddress.ofLiteral(to).getAddress()), 7400);
    }
}
