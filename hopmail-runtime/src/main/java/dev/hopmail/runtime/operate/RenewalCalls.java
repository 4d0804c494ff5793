package dev.hopmail.runtime.operate;

import dev.hopmail.core.roster.protocol.RosterAnswer;
import dev.hopmail.core.roster.protocol.SupervisorCaller;
import dev.hopmail.core.roster.protocol.SupervisorRequest;
import dev.hopmail.runtime.net.Network;
import dev.hopmail.runtime.net.NodeLoop;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;

/** Asks any one server to sign a host's key. Each attempt picks another at random, since not all need have an issuer. */
public record RenewalCalls(Network network, List<String> servers) implements UnaryOperator<byte[]> {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    @Override
    public byte[] apply(byte[] publicKey) {

        try (NodeLoop loop = network.loop("renewal")) {
            SupervisorCaller caller = new SupervisorCaller(loop, servers);
            loop.start(caller);
            return ((RosterAnswer.Renewed) Operator.await(caller.call(new SupervisorRequest.Renew(publicKey), TIMEOUT)))
                    .certificate();
        }
    }
}
