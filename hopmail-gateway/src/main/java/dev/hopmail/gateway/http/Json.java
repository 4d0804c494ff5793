package dev.hopmail.gateway.http;

import io.javalin.http.Context;
import java.util.Locale;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.EnumNamingStrategies;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;

/** The API's one way of reading and writing JSON. */
public final class Json {
    // A message passes through on its way to an agent, so no digit may be rounded and no repeated key dropped.
    public static final JsonMapper MAPPER = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .enumNamingStrategy(EnumNamingStrategies.KEBAB_CASE)
            .build();

    private Json() {}

    public static void respond(Context context, int status, Object body) {
        context.status(status).contentType("application/json").result(MAPPER.writeValueAsBytes(body));
    }

    /** A constant as the API spells it. */
    public static String word(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
