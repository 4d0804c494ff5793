package dev.hopmail.gateway.signon;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.source.JWKSource;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import dev.hopmail.api.Limits;
import dev.hopmail.core.cluster.Policy;
import dev.hopmail.core.cluster.SignOn;
import dev.hopmail.core.node.Identity;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.text.ParseException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks a provider's token, and says whom it names. */
final class TokenReader {
    /** A person's groups travel with each call, and in a TLS handshake. */
    private static final int GROUPS_BYTES = 8 << 10;

    private static final int GROUP_OVERHEAD_BYTES = 24;

    static final Set<JWSAlgorithm> ALGORITHMS = Stream.concat(
                    JWSAlgorithm.Family.RSA.stream(),
                    Stream.of(JWSAlgorithm.ES256, JWSAlgorithm.ES384, JWSAlgorithm.ES512))
            .collect(Collectors.toUnmodifiableSet());

    record Bearer(Identity person, Instant until, @Nullable Object nonce) {}

    private final SignOn settings;
    private final DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();

    TokenReader(SignOn settings, JWKSource<SecurityContext> keys) {
        this.settings = settings;
        processor.setJWSKeySelector(new JWSVerificationKeySelector<>(ALGORITHMS, keys));
        processor.setJWSTypeVerifier(new DefaultJOSEObjectTypeVerifier<>(
                JOSEObjectType.JWT, new JOSEObjectType("at+jwt"), new JOSEObjectType("application/at+jwt"), null));
        // Only a token that announces a logout has events.
        processor.setJWTClaimsSetVerifier(new DefaultJWTClaimsVerifier<>(
                new HashSet<>(List.of(settings.audience(), settings.clientId())),
                new JWTClaimsSet.Builder().issuer(settings.issuer()).build(),
                Set.of("exp", "sub"),
                Set.of("events")));
    }

    /** Throws {@link IllegalArgumentException} if it is not valid, and {@link IOException} if the provider's keys cannot be had. */
    Bearer read(String token, Policy policy) throws IOException {
        JWTClaimsSet claims = verified(token);
        Instant since = Instant.ofEpochSecond(settings.sinceSeconds());
        if (settings.sinceSeconds() != 0
                && (claims.getIssueTime() == null
                        || claims.getIssueTime().toInstant().isBefore(since))) {
            throw new IllegalArgumentException("its claim \"iat\" is missing or is before " + since
                    + ", when sign-on was last set up; sign on again");
        }
        if (claims.getExpirationTime() == null
                || claims.getExpirationTime().toInstant().isBefore(Instant.now())) {
            throw new IllegalArgumentException("it has expired");
        }
        if (claims.getClaim("cnf") != null) {
            throw new IllegalArgumentException(
                    "it is bound to a key, which Hopmail cannot check; get a plain bearer token");
        }
        Identity person = new Identity(Identity.Role.GRANTED, nameIn(claims), groupsIn(claims), settings.fingerprint());
        if (leavesOutGroups(claims) && policy.grantsOf(person).findAny().isEmpty()) {
            throw new IllegalArgumentException("the provider has left out the groups of " + person.name()
                    + ", as some do when there are many. Have it list only those that have grants");
        }
        return new Bearer(fitted(person, policy), claims.getExpirationTime().toInstant(), claims.getClaim("nonce"));
    }

    /** Whether no settings would take it. Its bearer must then sign on again, even while the roster is stalled. */
    static boolean isBadAnywhere(String token) {
        try {
            Date end = SignedJWT.parse(token).getJWTClaimsSet().getExpirationTime();
            return end == null || end.toInstant().isBefore(Instant.now());
        } catch (ParseException | RuntimeException _) {
            return true;
        }
    }

    private JWTClaimsSet verified(String token) throws IOException {
        try {
            SignedJWT signed = SignedJWT.parse(token);
            JWTClaimsSet claims = processor.process(signed, null);
            Object party = claims.getClaim("azp");
            if (party != null && !party.equals(settings.clientId()) && !isAccessToken(signed.getHeader(), claims)) {
                throw new BadJOSEException("the provider gave it to another client, " + party);
            }
            return claims;
        } catch (KeySourceException e) {
            throw new IOException("the sign-on provider does not give its keys: " + e.getMessage(), e);
        } catch (ParseException | BadJOSEException | JOSEException | RuntimeException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
    }

    /** Any program may bring one. An ID token counts only from the client that it was given to. */
    private boolean isAccessToken(JWSHeader header, JWTClaimsSet claims) {
        return (!settings.audience().equals(settings.clientId())
                        && claims.getAudience().contains(settings.audience()))
                || String.valueOf(header.getType()).toLowerCase(Locale.ROOT).endsWith("at+jwt")
                // Keycloak's way to say so.
                || "Bearer".equals(claims.getClaim("typ"));
    }

    private String nameIn(JWTClaimsSet claims) {
        String claim = settings.nameClaim();
        if (!(claims.getClaim(claim) instanceof String name) || !isPlain(name)) {
            throw new IllegalArgumentException("its claim \"" + claim + "\" is missing, or is no name");
        } else if (claim.equals("email")
                && !String.valueOf(claims.getClaim("email_verified")).equals("true")) {
            // Or anyone could take a colleague's address.
            throw new IllegalArgumentException("the provider does not say that its email is verified");
        }
        return Limits.checkName("a person's", Identity.ofPerson(name));
    }

    /** Such a token only says where they could be fetched. */
    private boolean leavesOutGroups(JWTClaimsSet claims) {
        return claims.getClaim(settings.groupsClaim()) == null
                && claims.getClaim("_claim_names") instanceof Map<?, ?> elsewhere
                && elsewhere.containsKey(settings.groupsClaim());
    }

    private List<String> groupsIn(JWTClaimsSet claims) {
        Object claim = claims.getClaim(settings.groupsClaim());
        Stream<?> groups = claim instanceof List<?> list ? list.stream() : Stream.ofNullable(claim);
        return groups.filter(group -> group instanceof String name && isPlain(name))
                .map(String.class::cast)
                .distinct()
                .sorted()
                .toList();
    }

    private static boolean isPlain(String name) {
        return !name.isEmpty()
                && name.length() <= Limits.NAME_CHARS
                && name.equals(name.strip())
                && name.codePoints()
                        .noneMatch(point ->
                                Character.isISOControl(point) || Character.getType(point) == Character.SURROGATE);
    }

    /** With as many of their groups as fit, and first those that have a grant. */
    private static Identity fitted(Identity person, Policy policy) {
        List<String> kept = new ArrayList<>();
        int room = GROUPS_BYTES;
        for (String group : Stream.concat(policy.essence(person).groups().stream(), person.groups().stream())
                .distinct()
                .toList()) {
            room -= GROUP_OVERHEAD_BYTES + group.getBytes(StandardCharsets.UTF_8).length;
            if (room >= 0) {
                kept.add(group);
            }
        }
        return person.inGroups(kept.stream().sorted().toList());
    }
}
