package dev.hopmail.cli.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.SchemaLocation;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import dev.hopmail.gateway.http.Document;
import dev.hopmail.gateway.http.Json;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** Holds an exchange to the OpenAPI document. */
final class Contract {
    private static final String ID = "urn:hopmail:openapi";
    static final String TEXT = new String(Document.resource("", "/openapi.json").plain(), StandardCharsets.UTF_8);
    private static final JsonNode DOCUMENT = Json.MAPPER.readTree(TEXT);
    private static final SchemaRegistry SCHEMAS = SchemaRegistry.withDefaultDialect(
            SpecificationVersion.DRAFT_2020_12, registry -> registry.schemas(Map.of(ID, TEXT)));
    private static final String JSON_SCHEMA = "/content/application~1json/schema";

    private Contract() {}

    static void check(String method, String path, byte[] request, Caller.Answer answer) {
        if (answer.status() >= 400) {
            assertThat(answer.contentType()).isEqualTo("application/problem+json");
            conforms("/components/schemas/Problem", answer.json());
            return;
        }
        String template = DOCUMENT.get("paths").propertyNames().stream()
                .filter(candidate -> path.matches(candidate.replaceAll("\\{\\w+}", "[^/]+")))
                .findFirst()
                .orElseThrow();
        String operation = "/paths/" + template.replace("/", "~1") + "/" + method.toLowerCase(Locale.ROOT);
        String response = operation + "/responses/" + answer.status();
        assertThat(DOCUMENT.at(response).isObject()).as(response).isTrue();
        assertThat(answer.text().isEmpty())
                .as(response)
                .isEqualTo(!DOCUMENT.at(response).has("content"));
        assertThat(answer.etag().isEmpty() || DOCUMENT.at(response + "/headers").has("ETag"))
                .as(response)
                .isTrue();
        if (DOCUMENT.at(response + JSON_SCHEMA).isObject()) {
            conforms(response + JSON_SCHEMA, answer.json());
        }
        if (DOCUMENT.at(operation + "/requestBody" + JSON_SCHEMA).isObject()) {
            conforms(operation + "/requestBody" + JSON_SCHEMA, Json.MAPPER.readTree(request));
        }
    }

    private static void conforms(String schema, JsonNode value) {
        assertThat(SCHEMAS.getSchema(SchemaLocation.of(ID + "#" + schema)).validate(value))
                .as("%s against %s", value, schema)
                .isEmpty();
    }
}
