package dev.hopmail.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.client.Problem;
import dev.hopmail.gateway.http.Document;
import dev.hopmail.gateway.http.Json;
import dev.hopmail.gateway.status.StatusFeed;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The shapes of requests and answers are held to the document by the CLI module's tests, on a real cluster. */
class OpenApiTest {
    private final JsonNode document =
            Json.MAPPER.readTree(Document.resource("", "/openapi.json").plain());

    @Test
    void describesExactlyTheRoutesAndTheirQueries() {
        Map<String, List<String>> described = new TreeMap<>();
        document.get("paths")
                .forEachEntry((path, item) -> item.forEachEntry((method, operation) -> described.put(
                        method.toUpperCase(Locale.ROOT) + " " + path,
                        operation
                                .path("parameters")
                                .valueStream()
                                .filter(parameter ->
                                        parameter.path("in").asString("").equals("query"))
                                .map(parameter -> parameter.get("name").stringValue())
                                .toList())));
        Map<String, List<String>> served = new TreeMap<>(Map.of(
                "GET /healthz",
                List.of(),
                "GET /readyz",
                List.of(),
                "GET /metrics",
                List.of(),
                "GET /v1/sign-on",
                List.of(),
                "POST /v1/sign-on/token",
                List.of(),
                "POST /v1/sign-on/certificate",
                List.of(),
                "GET /v1/revoked-servers",
                List.of()));
        Api.routes(new StatusFeed(() -> null), "")
                .forEach(route -> served.put(route.method() + " " + route.path(), route.query()));
        assertThat(described).isEqualTo(served);
    }

    @Test
    void eachRouteHasARightAndTheDocumentNamesIt() {
        for (Route route : Api.routes(new StatusFeed(() -> null), "")) {
            JsonNode operation = document.get("paths")
                    .path(route.path())
                    .path(route.method().name().toLowerCase(Locale.ROOT));
            assertThat(RouteRights.of(route).map(Json::word))
                    .as("the right of %s %s, in RouteRights and as x-right", route.method(), route.path())
                    .contains(operation.path("x-right").asString("none"));
        }
    }

    @Test
    void namesEveryProblemOfTheCluster() {
        assertThat(document.at("/components/schemas/Problem/properties/code/enum")
                        .valueStream()
                        .map(JsonNode::stringValue))
                .containsAll(Arrays.stream(Problem.values()).map(Json::word).toList());
    }

    /** Generators take an integer for 32 bits, and their clients cannot choose between two shapes of an object. */
    @Test
    void keepsToWhatGeneratedClientsCanRead() {
        assertThat(document.findValues("oneOf"))
                .allSatisfy(choice ->
                        assertThat(choice.get(1).path("type").asString("")).isEqualTo("null"));
        assertThat(objectsIn(document)
                        .filter(node -> node.path("type").toString().contains("\"integer\"")
                                && !node.path("type").isObject()))
                .isNotEmpty()
                .allSatisfy(integer -> assertThat(integer.path("format").asString(""))
                        .as("%s", integer)
                        .isEqualTo("int64"));
    }

    private static Stream<JsonNode> objectsIn(JsonNode node) {
        return Stream.concat(Stream.of(node), node.valueStream().flatMap(OpenApiTest::objectsIn));
    }

    @Test
    void everyReferenceResolves() {
        assertThat(document.findValuesAsString("$ref"))
                .isNotEmpty()
                .allSatisfy(reference -> assertThat(
                                document.at(reference.substring(1)).isObject())
                        .as(reference)
                        .isTrue());
    }
}
