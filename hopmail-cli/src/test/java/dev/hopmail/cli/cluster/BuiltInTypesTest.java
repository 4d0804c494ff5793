package dev.hopmail.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.runtime.host.BuiltInCode;
import dev.hopmail.verify.agent.Witness;
import org.junit.jupiter.api.Test;

class BuiltInTypesTest {
    /** It records any effect that a message asks for, so whoever could create one could work any device. */
    @Test
    void noClusterOffersTheWitnessAndNoHostCanRunItUnlessItIsDeployed() {
        assertThat(BuiltInTypes.offered()).doesNotContain(Witness.TYPE);
        assertThat(new BuiltInCode().types()).doesNotContain(Witness.TYPE);
    }
}
