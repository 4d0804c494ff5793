package dev.hopmail.cli.cluster;

import dev.hopmail.core.cluster.SignOn;
import dev.hopmail.core.roster.protocol.RosterRequest;
import dev.hopmail.gateway.signon.Provider;
import dev.hopmail.runtime.operate.Operator;
import dev.hopmail.runtime.tls.TrustedAuthorities;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code hopmail auth}. */
@Command(
        name = "auth",
        description = "Let people sign on with your company's OpenID Connect provider.",
        subcommands = {AuthCommand.Oidc.class, AuthCommand.Show.class, AuthCommand.Off.class})
public final class AuthCommand {
    private AuthCommand() {}

    @Command(name = "oidc", description = "Take that provider's word on who a person is. It replaces any other.")
    static final class Oidc extends OperatorCommand {
        @Option(names = "--issuer", required = true, paramLabel = "URL", description = "As its tokens spell it.")
        private String issuer = "";

        @Option(
                names = "--client-id",
                required = true,
                paramLabel = "ID",
                description = "The public client that you have registered there for this cluster.")
        private String clientId = "";

        @Option(
                names = "--audience",
                paramLabel = "NAME",
                description = "Also take access tokens that are meant for this audience.")
        private @Nullable String audience;

        @Option(names = "--name-claim", paramLabel = "CLAIM", description = "What names a person. Default: sub.")
        private String nameClaim = "sub";

        @Option(
                names = "--groups-claim",
                paramLabel = "CLAIM",
                description = "What lists their groups. Default: groups.")
        private String groupsClaim = "groups";

        @Option(
                names = "--scopes",
                paramLabel = "WORDS",
                description = "What to ask for, so that tokens have those claims. Default: \"openid profile email\".")
        private String scopes = "openid profile email";

        @Option(
                names = "--provider-ca",
                paramLabel = "FILE",
                description = "The authority of its HTTPS certificate, if Java does not trust that.")
        private @Nullable Path authority;

        @Override
        int run(Operator operator) throws IOException {
            SignOn settings = new SignOn(
                            issuer,
                            clientId,
                            Objects.requireNonNullElse(audience, clientId),
                            nameClaim,
                            groupsClaim,
                            scopes,
                            authority == null
                                    ? ""
                                    : TrustedAuthorities.in(authority).text())
                    .checked();
            // A slip would otherwise sign everyone out.
            new Provider(settings).checkUsable();
            operator.changePolicy(new RosterRequest.SetSignOn(settings));
            output.print(
                    Map.of("signOn", settings),
                    "People can now sign on with " + issuer
                            + ". Give them rights with: hopmail grant group:NAME RIGHTS");
            return 0;
        }
    }

    @Command(name = "show", description = "Name the provider.")
    static final class Show extends OperatorCommand {
        @Override
        int run(Operator operator) {
            SignOn settings = operator.map().rules().signOn();
            output.print(
                    Collections.singletonMap("signOn", settings),
                    settings == null
                            ? "This cluster has no sign-on."
                            : "Issuer %s, client %s, audience %s. The claim %s names a person, and %s their groups."
                                    .formatted(
                                            settings.issuer(),
                                            settings.clientId(),
                                            settings.audience(),
                                            settings.nameClaim(),
                                            settings.groupsClaim()));
            return 0;
        }
    }

    @Command(name = "off", description = "Sign everyone out, and take only certificates.")
    static final class Off extends OperatorCommand {
        @Override
        int run(Operator operator) {
            operator.changePolicy(new RosterRequest.SetSignOn(null));
            output.print(Collections.singletonMap("signOn", null), "Sign-on is off. Only certificates work now.");
            return 0;
        }
    }
}
