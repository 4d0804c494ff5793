package dev.hopmail.cli.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.gateway.http.Json;
import dev.hopmail.runtime.tls.Credentials;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;
import tools.jackson.databind.JsonNode;

/** Calls a gateway, and checks every exchange against the OpenAPI document. */
final class Caller {
    record Answer(int status, String contentType, String text, String etag) {
        JsonNode json() {
            return Json.MAPPER.readTree(text);
        }

        /** A value as text, by JSON pointer. */
        String at(String pointer) {
            JsonNode value = json().at(pointer);
            return value.isString() ? value.stringValue() : value.toString();
        }

        Answer expect(int expected) {
            assertThat(status).as(text).isEqualTo(expected);
            return this;
        }

        Answer expect(int expected, String code) {
            assertThat(expect(expected).at("/code")).isEqualTo(code);
            return this;
        }
    }

    private final String address;
    private final HttpClient http;

    Caller(String address, Path credentials) {
        this(address, Credentials.load(credentials).sslContext());
    }

    Caller(String address, SSLContext tls) {
        this.address = address;
        this.http = HttpClient.newBuilder().sslContext(tls).build();
    }

    Answer get(String path) {
        return call("GET", path, "");
    }

    Answer post(String path, String json) {
        return call("POST", path, json);
    }

    /** Gives an order to the agent in that path, or else to the cluster, with the tag that it has now. */
    Answer order(String method, String path, String json) {
        return call(method, path, json, "If-Match", tag(path));
    }

    Answer order(String path, String json) {
        return order("POST", path, json);
    }

    Answer deploy(String path, byte[] jar) {
        return call("POST", path, jar, "If-Match", tag(path));
    }

    String tag(String path) {
        boolean own = path.startsWith("/v1/agents/") || path.endsWith("/trust-disk");
        return get(own ? path.substring(0, path.lastIndexOf('/')) : "/v1/bundles")
                .etag();
    }

    /** Single quotes in the JSON stand for double ones. */
    Answer call(String method, String path, String json, String... headers) {
        return call(method, path, json.replace('\'', '"').getBytes(UTF_8), headers);
    }

    Answer call(String method, String path, byte[] body, String... headers) {
        URI uri = URI.create("https://" + address + path);
        HttpRequest.Builder request =
                HttpRequest.newBuilder(uri).method(method, HttpRequest.BodyPublishers.ofByteArray(body));
        for (int i = 0; i < headers.length; i += 2) {
            request.header(headers[i], headers[i + 1]);
        }
        try {
            HttpResponse<String> response = http.send(request.build(), HttpResponse.BodyHandlers.ofString(UTF_8));
            Answer answer = new Answer(
                    response.statusCode(),
                    response.headers().firstValue("Content-Type").orElse(""),
                    response.body(),
                    response.headers().firstValue("ETag").orElse(""));
            if (!method.equals("HEAD")) {
                Contract.check(method, uri.getRawPath(), body, answer);
            }
            return answer;
        } catch (IOException | InterruptedException e) {
            throw new AssertionError(method + " " + path, e);
        }
    }

    /** Creates a {@link Meter}, and returns the path of its messages in a new lane. */
    String meter(String name) {
        post("/v1/agents", "{'name':'" + name + "','type':'Meter'}").expect(201);
        return lane(name);
    }

    String lane(String agent) {
        return "/v1/lanes/" + open("{'agent':'" + agent + "'}").expect(201).at("/id") + "/messages";
    }

    /** Opens a lane, and takes it over if it is open. */
    Answer open(String json) {
        Answer first = post("/v1/lanes", json);
        return first.status() == 428 ? call("POST", "/v1/lanes", json, "If-Match", first.etag()) : first;
    }
}
