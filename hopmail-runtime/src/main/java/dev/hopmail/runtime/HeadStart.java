package dev.hopmail.runtime;

import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.OpenSsl;
import java.security.KeyPairGenerator;
import java.security.spec.ECGenParameterSpec;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import tools.jackson.dataformat.toml.TomlMapper;

/** Initialises, on other cores, the libraries that a command needs to reach a cluster. Each takes tens of milliseconds. */
public final class HeadStart {
    private HeadStart() {}

    /**
     * Does the work meanwhile, and returns once all is done. The work must use none of those libraries and must not log,
     * since two threads that initialise one library's classes can deadlock. For the same reason, only Netty's thread logs.
     */
    public static <T> T during(Supplier<T> work) {
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (Callable<?> library : List.<Callable<?>>of(HeadStart::netty, HeadStart::curve, HeadStart::toml)) {
                // What fails here fails again where it is needed, and is reported there.
                var _ = threads.submit(library);
            }
            return work.get();
        }
    }

    private static Object netty() {
        return OpenSsl.isAvailable() && Epoll.isAvailable();
    }

    /** The JDK computes the curve's tables at its first use. */
    private static Object curve() throws Exception {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static Object toml() {
        return TomlMapper.shared().readTree("a = 1");
    }
}
