package dev.hopmail.gateway.http;

import io.javalin.http.Context;
import java.io.IOException;
import java.util.Locale;
import tools.jackson.core.JacksonException;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.databind.EnumNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** The API's one way of writing JSON. */
public final class Json {
    public static final JsonMapper MAPPER = JsonMapper.builder()
            .enumNamingStrategy(EnumNamingStrategies.KEBAB_CASE)
            .build();

    private Json() {}

    /** Writes the answer out before it returns, so that it is never whole in memory, and is gone when its room is freed. */
    public static void respond(Context context, int status, Object body) {
        try {
            MAPPER.writeValue(
                    context.status(status).contentType("application/json").outputStream(), body);
        } catch (JacksonException e) {
            // Unless the caller has hung up.
            if (!(e.getCause() instanceof IOException || e.getCause() instanceof JacksonIOException)) {
                throw e;
            }
        }
    }

    /** A constant as the API spells it. */
    public static String word(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
