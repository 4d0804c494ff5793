package dev.hopmail.connectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hopmail.api.Connector;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ConnectorLoaderTest {
    @Test
    void aConnectorHasItsOwnLibrariesAndTheHostsApi() throws URISyntaxException, ClassNotFoundException {
        Path jar = Path.of(ByteBuf.class
                .getProtectionDomain()
                .getCodeSource()
                .getLocation()
                .toURI());
        ClassLoader own =
                ConnectorLoader.of(jar.toString(), getClass().getClassLoader(), new Settings("rtu", Map.of()));

        assertThat(own.loadClass(Connector.class.getName())).isSameAs(Connector.class);
        assertThat(own.loadClass("io.netty.buffer.ByteBufAllocator").getClassLoader())
                .isSameAs(own);
        assertThatThrownBy(() -> own.loadClass(Channel.class.getName())).isInstanceOf(ClassNotFoundException.class);
    }

    @Test
    void aPlaceWithNoJarIsRefused(@TempDir Path empty) {
        for (String path : new String[] {empty.toString(), empty + "/none.jar", ""}) {
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> Connectors.open(Map.of("rtu.class", "a.B", "rtu.classpath", path)))
                    .withMessageContaining("neither a jar nor a folder of jars");
        }
    }
}
