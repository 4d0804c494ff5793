package dev.hopmail.gateway.signon;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.JWKMatcher;
import com.nimbusds.jose.jwk.JWKSelector;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.KeyType;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jose.util.DefaultResourceRetriever;
import com.nimbusds.oauth2.sdk.AuthorizationCode;
import com.nimbusds.oauth2.sdk.AuthorizationCodeGrant;
import com.nimbusds.oauth2.sdk.AuthorizationGrant;
import com.nimbusds.oauth2.sdk.ErrorObject;
import com.nimbusds.oauth2.sdk.OAuth2Error;
import com.nimbusds.oauth2.sdk.ParseException;
import com.nimbusds.oauth2.sdk.Scope;
import com.nimbusds.oauth2.sdk.TokenRequest;
import com.nimbusds.oauth2.sdk.TokenResponse;
import com.nimbusds.oauth2.sdk.device.DeviceAuthorizationGrantError;
import com.nimbusds.oauth2.sdk.device.DeviceAuthorizationRequest;
import com.nimbusds.oauth2.sdk.device.DeviceAuthorizationResponse;
import com.nimbusds.oauth2.sdk.device.DeviceAuthorizationSuccessResponse;
import com.nimbusds.oauth2.sdk.device.DeviceCodeGrant;
import com.nimbusds.oauth2.sdk.http.HTTPRequest;
import com.nimbusds.oauth2.sdk.http.HTTPResponse;
import com.nimbusds.oauth2.sdk.id.ClientID;
import com.nimbusds.oauth2.sdk.id.Issuer;
import com.nimbusds.oauth2.sdk.pkce.CodeChallenge;
import com.nimbusds.oauth2.sdk.pkce.CodeChallengeMethod;
import com.nimbusds.oauth2.sdk.pkce.CodeVerifier;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponse;
import com.nimbusds.openid.connect.sdk.OIDCTokenResponseParser;
import com.nimbusds.openid.connect.sdk.op.OIDCProviderConfigurationRequest;
import com.nimbusds.openid.connect.sdk.op.OIDCProviderMetadata;
import dev.hopmail.api.net.MachineNames;
import dev.hopmail.core.cluster.SignOn;
import dev.hopmail.runtime.tls.TrustedAuthorities;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URL;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * The calls that Hopmail makes to an OpenID Connect provider, as a client with no secret. Each throws {@link IOException} if the
 * provider gives no proper answer, and {@link IllegalArgumentException} if it refuses.
 */
public final class Provider {
    private static final int TIMEOUT_MILLIS = 5_000;
    private static final int KEYS_BYTES = 256 << 10;
    private static final Duration SLOWER = Duration.ofSeconds(5);

    private final SignOn settings;
    private final SSLSocketFactory sockets;
    private final OIDCProviderMetadata metadata;

    /** Reads the provider's description of itself. */
    public Provider(SignOn settings) throws IOException {
        this.settings = settings;
        sockets = TrustedAuthorities.parse(settings.authorities()).sslContext().getSocketFactory();
        Issuer issuer = new Issuer(secure(URI.create(settings.issuer()), "issuer"));
        try {
            HTTPResponse answer = send(new OIDCProviderConfigurationRequest(issuer).toHTTPRequest());
            answer.ensureStatusCode(HTTPResponse.SC_OK);
            var description = answer.getBodyAsJSONObject();
            // Hopmail has no use for these, and the library refuses a spelling such as en_US.
            description.keySet().removeIf(field -> field.endsWith("_locales_supported"));
            metadata = OIDCProviderMetadata.parse(description);
        } catch (ParseException e) {
            throw garbled(e);
        }
        if (!metadata.getIssuer().equals(issuer)) {
            throw new IllegalArgumentException(
                    "the provider calls itself " + metadata.getIssuer() + ", and the issuer must be spelt just so");
        }
    }

    /** Whoever could change an answer on its way could sign on as anyone. */
    private static URI secure(@Nullable URI address, String what) {
        if (address == null) {
            throw new IllegalArgumentException("the provider names no " + what);
        }
        String host = MachineNames.hostOf(address);
        boolean loopback = List.of("127.0.0.1", "[::1]", "localhost").contains(String.valueOf(host));
        if (host == null
                || !("https".equals(address.getScheme()) || (loopback && "http".equals(address.getScheme())))) {
            throw new IllegalArgumentException("the provider's " + what + " must be an https URL, not " + address);
        }
        return address;
    }

    private HTTPResponse send(HTTPRequest request) throws IOException {
        request.setSSLSocketFactory(sockets);
        // The JDK asks it only about a name that it has not matched itself.
        request.setHostnameVerifier(MachineNames::isIn);
        request.setConnectTimeout(TIMEOUT_MILLIS);
        request.setReadTimeout(TIMEOUT_MILLIS);
        request.setFollowRedirects(false);
        try {
            return request.send();
        } catch (IOException e) {
            throw new IOException("the sign-on provider does not answer at " + request.getURI() + ": " + e, e);
        }
    }

    private IOException garbled(ParseException cause) {
        return new IOException(
                settings.issuer() + " does not answer as an OpenID Connect provider does: " + cause.getMessage(),
                cause);
    }

    /** Throws unless servers could sign people on with it. */
    public void checkUsable() throws IOException {
        // One that only gives programs their tokens may lack any of these.
        Stream.of(
                        metadata.getAuthorizationEndpointURI(),
                        metadata.getTokenEndpointURI(),
                        metadata.getDeviceAuthorizationEndpointURI())
                .filter(Objects::nonNull)
                .forEach(address -> secure(address, "endpoint"));
        List<JWSAlgorithm> offered = Objects.requireNonNullElse(metadata.getIDTokenJWSAlgs(), List.of());
        JWKSet keys = keys();
        if (TokenReader.ALGORITHMS.stream()
                .filter(algorithm -> offered.isEmpty() || offered.contains(algorithm))
                .allMatch(algorithm -> new JWKSelector(new JWKMatcher.Builder()
                                .keyType(KeyType.forAlgorithm(algorithm))
                                .keyUses(KeyUse.SIGNATURE, null)
                                .build())
                        .select(keys)
                        .isEmpty())) {
            throw new IllegalArgumentException("the provider has no RSA or ECDSA key with which it signs ID tokens");
        }
    }

    JWKSet keys() throws IOException {
        URI address = secure(metadata.getJWKSetURI(), "address of its keys");
        try {
            return JWKSet.parse(
                    new KeyRetriever().retrieveResource(address.toURL()).getContent());
        } catch (IOException | java.text.ParseException e) {
            throw new IOException("no keys can be read at " + address + ": " + e.getMessage(), e);
        }
    }

    /** Where a browser goes to sign on. */
    URI loginPage() {
        return secure(metadata.getAuthorizationEndpointURI(), "authorization endpoint");
    }

    /** Trades the code that a browser has brought back for an ID token. */
    String redeem(String code, URI page, String verifier) throws IOException {
        return idTokenIn(ask(tokenRequest(
                new AuthorizationCodeGrant(new AuthorizationCode(code), page, new CodeVerifier(verifier)))));
    }

    /** Waits for an ID token, while a person opens the link and enters the code that {@code show} is given. */
    public String signOnElsewhere(BiConsumer<URI, String> show) throws IOException, InterruptedException {
        // Keycloak wants PKCE here too, from a client that must use it. Other providers ignore it.
        CodeVerifier verifier = new CodeVerifier();
        DeviceAuthorizationSuccessResponse offer = offerCode(verifier);
        show.accept(
                Objects.requireNonNullElse(offer.getVerificationURIComplete(), offer.getVerificationURI()),
                offer.getUserCode().getValue());
        long deadline =
                System.nanoTime() + Duration.ofSeconds(offer.getLifetime()).toNanos();
        Duration pause = Duration.ofSeconds(Math.max(1, offer.getInterval()));
        IOException outage = null;
        while (System.nanoTime() - deadline < 0) {
            Thread.sleep(pause);
            TokenResponse answer;
            try {
                answer = ask(tokenRequest(new DeviceCodeGrant(offer.getDeviceCode()))
                        .customParameter("code_verifier", verifier.getValue()));
                outage = null;
            } catch (IOException e) {
                outage = e;
                pause = pause.plus(SLOWER);
                continue;
            }
            ErrorObject error =
                    answer.indicatesSuccess() ? null : answer.toErrorResponse().getErrorObject();
            if (DeviceAuthorizationGrantError.SLOW_DOWN.equals(error)) {
                pause = pause.plus(SLOWER);
            } else if (!DeviceAuthorizationGrantError.AUTHORIZATION_PENDING.equals(error)) {
                return idTokenIn(answer);
            }
        }
        if (outage != null) {
            throw outage;
        }
        throw new IllegalArgumentException("the code has expired before anyone signed on with it");
    }

    private DeviceAuthorizationSuccessResponse offerCode(CodeVerifier verifier) throws IOException {
        DeviceAuthorizationRequest request = new DeviceAuthorizationRequest.Builder(new ClientID(settings.clientId()))
                .scope(Scope.parse(settings.scopes()))
                .customParameter(
                        "code_challenge",
                        CodeChallenge.compute(CodeChallengeMethod.S256, verifier)
                                .getValue())
                .customParameter("code_challenge_method", CodeChallengeMethod.S256.getValue())
                .endpointURI(secure(metadata.getDeviceAuthorizationEndpointURI(), "device authorization endpoint"))
                .build();
        try {
            DeviceAuthorizationResponse answer = DeviceAuthorizationResponse.parse(send(request.toHTTPRequest()));
            if (!answer.indicatesSuccess()) {
                throw refusal(unlessOutage(answer.toErrorResponse().getErrorObject()));
            }
            return answer.toSuccessResponse();
        } catch (ParseException e) {
            throw garbled(e);
        }
    }

    private TokenRequest.Builder tokenRequest(AuthorizationGrant grant) {
        return new TokenRequest.Builder(
                secure(metadata.getTokenEndpointURI(), "token endpoint"), new ClientID(settings.clientId()), grant);
    }

    private TokenResponse ask(TokenRequest.Builder request) throws IOException {
        try {
            TokenResponse answer =
                    OIDCTokenResponseParser.parse(send(request.build().toHTTPRequest()));
            if (!answer.indicatesSuccess()) {
                unlessOutage(answer.toErrorResponse().getErrorObject());
            }
            return answer;
        } catch (ParseException e) {
            throw garbled(e);
        }
    }

    /** An error with no code comes from something in front of the provider. */
    private static ErrorObject unlessOutage(ErrorObject error) throws IOException {
        if (error.getCode() == null
                || error.getHTTPStatusCode() >= HTTPResponse.SC_SERVER_ERROR
                || List.of(OAuth2Error.TEMPORARILY_UNAVAILABLE, OAuth2Error.SERVER_ERROR)
                        .contains(error)) {
            throw new IOException("the sign-on provider fails with the status " + error.getHTTPStatusCode());
        }
        return error;
    }

    private static String idTokenIn(TokenResponse answer) {
        if (!answer.indicatesSuccess()) {
            throw refusal(answer.toErrorResponse().getErrorObject());
        }
        String token = answer instanceof OIDCTokenResponse given
                ? given.getOIDCTokens().getIDTokenString()
                : null;
        if (token == null) {
            throw new IllegalArgumentException("the provider gave no ID token; allow this client the scope openid");
        }
        return token;
    }

    private static IllegalArgumentException refusal(ErrorObject error) {
        return new IllegalArgumentException("the sign-on provider refuses: " + error.getCode()
                + (error.getDescription() == null ? "" : ", " + error.getDescription()));
    }

    private final class KeyRetriever extends DefaultResourceRetriever {
        KeyRetriever() {
            super(TIMEOUT_MILLIS, TIMEOUT_MILLIS, KEYS_BYTES, true, sockets);
        }

        @Override
        protected HttpURLConnection openHTTPConnection(URL url) throws IOException {
            HttpURLConnection connection = super.openHTTPConnection(url);
            if (connection instanceof HttpsURLConnection secured) {
                secured.setHostnameVerifier(MachineNames::isIn);
            }
            return connection;
        }
    }
}
