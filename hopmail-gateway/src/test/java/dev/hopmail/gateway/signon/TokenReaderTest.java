package dev.hopmail.gateway.signon;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.jwk.source.ImmutableJWKSet;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import com.nimbusds.jwt.SignedJWT;
import dev.hopmail.core.cluster.Policy;
import dev.hopmail.core.cluster.RightGrant;
import dev.hopmail.core.cluster.SignOn;
import dev.hopmail.core.node.Identity;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TokenReaderTest {
    private static final String ISSUER = "https://id.example";

    private final ECKey key;

    TokenReaderTest() throws JOSEException {
        key = new ECKeyGenerator(Curve.P_256).generate();
    }

    private static SignOn settings(String nameClaim) {
        return new SignOn(ISSUER, "hopmail", "grid", nameClaim, "groups", "openid", "");
    }

    private TokenReader reader(String nameClaim) {
        return new TokenReader(settings(nameClaim), new ImmutableJWKSet<>(new JWKSet(key.toPublicJWK())));
    }

    private static JWTClaimsSet.Builder claims() {
        return new JWTClaimsSet.Builder()
                .issuer(ISSUER)
                .audience("hopmail")
                .subject("ana")
                .expirationTime(Date.from(Instant.now().plusSeconds(3_600)));
    }

    private static String signed(JWTClaimsSet.Builder claims, ECKey with) throws JOSEException {
        SignedJWT token = new SignedJWT(new JWSHeader(JWSAlgorithm.ES256), claims.build());
        token.sign(new ECDSASigner(with));
        return token.serialize();
    }

    private Identity person(JWTClaimsSet.Builder claims) throws Exception {
        return reader("sub").read(signed(claims, key), Policy.NONE).person();
    }

    @Test
    void takesAnotherClientsAccessTokenButNotItsIdToken() throws Exception {
        assertThatThrownBy(() -> person(claims().claim("azp", "wiki"))).hasMessageContaining("another client");
        assertThat(List.of(
                        person(claims().claim("azp", "hopmail")),
                        person(claims().claim("azp", "wiki").audience("grid")),
                        person(claims().claim("azp", "wiki").claim("typ", "Bearer"))))
                .allMatch(person -> person.name().equals("user:ana"));
    }

    @Test
    void refusesATokenFromBeforeTheSettings() throws Exception {
        TokenReader reader =
                new TokenReader(settings("sub").since(1_000), new ImmutableJWKSet<>(new JWKSet(key.toPublicJWK())));
        for (JWTClaimsSet.Builder old : List.of(claims(), claims().issueTime(Date.from(Instant.ofEpochSecond(999))))) {
            assertThatThrownBy(() -> reader.read(signed(old, key), Policy.NONE)).hasMessageContaining("sign on again");
        }
        String fresh = signed(claims().issueTime(Date.from(Instant.ofEpochSecond(1_000))), key);
        assertThat(reader.read(fresh, Policy.NONE).person().name()).isEqualTo("user:ana");
    }

    @Test
    void namesAPersonApartFromEveryClient() throws Exception {
        assertThat(person(claims().subject("admin").claim("groups", List.of("b", "a", 7, "bad\n"))))
                .isEqualTo(new Identity(
                        Identity.Role.GRANTED,
                        "user:admin",
                        List.of("a", "b"),
                        settings("sub").fingerprint()));
        assertThat(person(claims().subject("ana/x").audience("grid")).name()).isEqualTo("user:ana%2Fx");
    }

    @Test
    void refusesWhatTheProviderHasNotSaidToThisCluster() throws Exception {
        SignedJWT keyed = new SignedJWT(new JWSHeader(JWSAlgorithm.HS256), claims().build());
        keyed.sign(new MACSigner(key.toPublicKey().getEncoded()));
        List<String> tokens = List.of(
                new PlainJWT(claims().build()).serialize(),
                keyed.serialize(),
                signed(claims(), new ECKeyGenerator(Curve.P_256).generate()),
                signed(claims().issuer("https://other.example"), key),
                signed(claims().audience("payroll"), key),
                signed(claims().audience(List.of()), key),
                signed(claims().expirationTime(null), key),
                signed(claims().expirationTime(Date.from(Instant.now().minusSeconds(2))), key),
                signed(claims().notBeforeTime(Date.from(Instant.now().plusSeconds(3_000))), key),
                signed(claims().claim("events", Map.of()), key),
                signed(claims().subject("ana "), key),
                signed(claims().subject("a".repeat(300)), key));

        for (String token : tokens) {
            assertThatIllegalArgumentException()
                    .as(token)
                    .isThrownBy(() -> reader("sub").read(token, Policy.NONE));
        }
    }

    @Test
    void anEmailNamesAPersonOnlyIfItIsVerified() throws Exception {
        JWTClaimsSet.Builder claims = claims().claim("email", "ana@example.com");

        assertThatIllegalArgumentException().isThrownBy(() -> reader("email").read(signed(claims, key), Policy.NONE));
        assertThat(reader("email")
                        .read(signed(claims.claim("email_verified", true), key), Policy.NONE)
                        .person()
                        .name())
                .isEqualTo("user:ana@example.com");
    }

    @Test
    void ofTooManyGroupsItKeepsThoseWithGrants() throws Exception {
        List<String> groups =
                IntStream.range(1_000, 2_000).mapToObj(i -> "g" + i).toList();
        Policy policy = Policy.NONE.withGrants(RightGrant.of("group:g1999", List.of("read"), "", ""), List.of());

        assertThat(reader("sub")
                        .read(signed(claims().claim("groups", groups), key), policy)
                        .person()
                        .groups())
                .contains("g1999")
                .hasSizeLessThan(300);
    }

    @Test
    void aDamagedTokenIsRefused() throws Exception {
        String token = signed(claims(), key);
        TokenReader reader = reader("sub");
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 300; round++) {
            int at = random.nextInt(token.lastIndexOf('.'));
            String damaged = token.substring(0, at)
                    + "Az09._-{\"".charAt(random.nextInt(9))
                    + token.substring(random.nextBoolean() ? at : token.length());

            assertThatIllegalArgumentException().as(damaged).isThrownBy(() -> reader.read(damaged, Policy.NONE));
        }
    }

    @Test
    void refusesATokenThatIsBoundToAKey() {
        assertThatThrownBy(() -> person(claims().claim("cnf", Map.of("jkt", "thumb"))))
                .hasMessageContaining("bound to a key");
    }

    @Test
    void saysThatGroupsWereLeftOutUnlessThePersonHasAGrant() throws Exception {
        String token = signed(claims().claim("_claim_names", Map.of("groups", "src1")), key);
        Policy own = Policy.NONE.withGrants(RightGrant.of("user:ana", List.of("read"), "", ""), List.of());

        assertThatThrownBy(() -> reader("sub").read(token, Policy.NONE))
                .hasMessageContaining("left out the groups of user:ana");
        assertThat(reader("sub").read(token, own).person().name()).isEqualTo("user:ana");
    }
}
