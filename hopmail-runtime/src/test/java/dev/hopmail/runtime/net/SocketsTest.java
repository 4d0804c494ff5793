package dev.hopmail.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A server that is cut off must not pass for one that is stopped. */
class SocketsTest {
    @ParameterizedTest
    @CsvSource({
        "ECONNREFUSED, 111, true",
        "EPERM, 1, false",
        "EACCES, 13, false",
        "EINVAL, 22, false",
        "EADDRNOTAVAIL, 99, false",
        "ENETDOWN, 100, false",
        "ENETUNREACH, 101, false",
        "ETIMEDOUT, 110, false",
        "EHOSTUNREACH, 113, false"
    })
    void onlyTheOtherMachinesAnswerIsARefusal(String name, int number, boolean refusal) {
        assumeTrue(Epoll.isAvailable());

        Throwable failure = catchThrowable(() -> Errors.handleConnectErrno("connect", -number));

        assertThat(Sockets.isRefusal(failure)).as(name).isEqualTo(refusal);
    }

    @Test
    void silenceIsNoRefusal() {
        assertThat(Sockets.isRefusal(new ConnectTimeoutException("timed out"))).isFalse();
    }
}
