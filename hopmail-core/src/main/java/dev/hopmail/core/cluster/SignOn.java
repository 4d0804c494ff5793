package dev.hopmail.core.cluster;

import dev.hopmail.api.Limits;
import dev.hopmail.core.codec.Since;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;

/**
 * The OpenID Connect provider whose word on a person the cluster takes.
 *
 * @param clientId under which the console and the command line ask it for tokens
 * @param audience what another program's token must be meant for
 * @param scopes separated by spaces
 * @param authorities the certificates that its HTTPS rests on, in PEM. Empty for those that Java trusts
 * @param sinceSeconds when the roster took up what the {@link #fingerprint} covers, or 0. No older token counts
 */
public record SignOn(
        String issuer,
        String clientId,
        String audience,
        String nameClaim,
        String groupsClaim,
        String scopes,
        String authorities,
        @Since(9) long sinceSeconds) {
    private static final int AUTHORITIES_CHARS = 32 << 10;

    public SignOn(
            String issuer,
            String clientId,
            String audience,
            String nameClaim,
            String groupsClaim,
            String scopes,
            String authorities) {
        this(issuer, clientId, audience, nameClaim, groupsClaim, scopes, authorities, 0);
    }

    public SignOn since(long seconds) {
        return new SignOn(issuer, clientId, audience, nameClaim, groupsClaim, scopes, authorities, seconds);
    }

    /** Gives itself, or throws {@link IllegalArgumentException}. */
    public SignOn checked() {
        List.of(issuer, clientId, audience, nameClaim, groupsClaim, scopes)
                .forEach(text -> Limits.checkText("each sign-on setting's", text));
        if (!List.of(scopes.split(" ", -1)).contains("openid")) {
            throw new IllegalArgumentException("the scopes must include openid");
        } else if (authorities.length() > AUTHORITIES_CHARS) {
            throw new IllegalArgumentException(
                    "the provider's authorities may have " + AUTHORITIES_CHARS + " characters; give only its own");
        }
        return this;
    }

    /** Changes with whatever decides who a token's bearer is. */
    public String fingerprint() {
        String settings = String.join("\n", issuer, clientId, audience, nameClaim, groupsClaim);
        return UUID.nameUUIDFromBytes(
                        (settings + (sinceSeconds == 0 ? "" : "\n" + sinceSeconds)).getBytes(StandardCharsets.UTF_8))
                .toString();
    }
}
