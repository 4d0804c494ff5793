package dev.hopmail.gateway.http;

import dev.hopmail.client.Problem;
import io.javalin.Javalin;
import io.javalin.compression.CompressionStrategy;
import io.javalin.config.JavalinConfig;
import io.javalin.http.Context;
import io.javalin.http.HttpResponseException;
import io.javalin.util.JavalinException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.UriCompliance;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.jspecify.annotations.Nullable;

/** An HTTP server with the console's files, the guards for browsers, and every error as a problem. */
public final class Site {
    private static final Map<String, String> HEADERS = Map.of(
            "Content-Security-Policy",
            "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
                    + "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'",
            "X-Content-Type-Options",
            "nosniff",
            "Cross-Origin-Resource-Policy",
            "same-origin",
            "Cache-Control",
            "no-store");

    private Site() {}

    /**
     * Starts serving. Each request has a virtual thread, so a handler may wait for the cluster.
     *
     * @param tls null for plain HTTP
     * @throws IllegalArgumentException if the address cannot be used
     */
    public static Javalin start(InetSocketAddress address, @Nullable SSLContext tls, Consumer<JavalinConfig> routes) {
        Javalin app = Javalin.create(config -> {
            config.startup.showJavalinBanner = false;
            config.startup.showOldJavalinVersionWarning = false;
            config.startup.startupWatcherEnabled = false;
            config.concurrency.useVirtualThreads = true;
            config.http.prefer405over404 = true;
            config.http.compressionStrategy = CompressionStrategy.NONE;
            config.jetty.addConnector((server, http) -> connector(server, http, address, tls));
            config.jetty.modifyServer(server -> server.setErrorHandler(Site::refuseMalformed));
            config.routes.before(Site::guard);
            config.routes.exception(Exception.class, Site::fail);
            config.routes.exception(HttpResponseException.class, Site::fail);
            serve(config, "/", "text/html; charset=utf-8", "/console/index.html");
            serve(config, "/main.js", "text/javascript; charset=utf-8", "/console/main.js");
            serve(config, "/console.css", "text/css; charset=utf-8", "/console/console.css");
            serve(config, "/icon.svg", "image/svg+xml", "/console/icon.svg");
            serve(config, "/openapi.json", "application/json", "/openapi.json");
            routes.accept(config);
        });
        try {
            return app.start();
        } catch (JavalinException e) {
            String where = address.getHostString() + ":" + address.getPort();
            throw new IllegalArgumentException("cannot serve HTTP on " + where + ": " + e.getMessage(), e);
        }
    }

    private static ServerConnector connector(
            Server server, HttpConfiguration http, InetSocketAddress address, @Nullable SSLContext tls) {
        // Names may hold slashes, dots and percent signs. No path names a file, so none of them is ambiguous here.
        http.setUriCompliance(UriCompliance.LEGACY.with("names", UriCompliance.Violation.SUSPICIOUS_PATH_CHARACTERS));
        // A feed's cursor has a few bytes for each home and each restore.
        http.setRequestHeaderSize(32 << 10);
        ServerConnector connector = new ServerConnector(server, tlsFactory(tls, http), new HttpConnectionFactory(http));
        connector.setHost(address.getHostString());
        connector.setPort(address.getPort());
        connector.setAcceptQueueSize(1024);
        return connector;
    }

    private static SslContextFactory.@Nullable Server tlsFactory(@Nullable SSLContext tls, HttpConfiguration http) {
        if (tls == null) {
            return null;
        }
        SslContextFactory.Server factory = new SslContextFactory.Server();
        factory.setSslContext(tls);
        factory.setIncludeProtocols("TLSv1.3");
        // Wanted and not needed, so that probes can ask for health and others learn in words what they lack.
        factory.setWantClientAuth(true);
        // The client checks the server's name. A probe may come by any address.
        http.addCustomizer(new SecureRequestCustomizer(false));
        return factory;
    }

    private static void serve(JavalinConfig config, String path, String contentType, String resource) {
        Handlers.get(config.routes, path, Document.resource(contentType, resource)::respond);
    }

    /** A browser presents its certificate for any page's requests, so those from another origin are refused. */
    private static void guard(Context context) {
        HEADERS.forEach(context::header);
        String origin = context.header("Origin");
        if (origin != null && !origin.equals(context.scheme() + "://" + context.header("Host"))) {
            throw HttpProblem.of(Problem.DENIED, "a page from another origin may not use this API");
        }
    }

    /** Closes the connection without an answer, and runs no handler. */
    public static void hangUp(Context context) {
        ServletContextRequest.getServletContextRequest(context.req())
                .getConnectionMetaData()
                .getConnection()
                .close();
        context.skipRemainingHandlers();
    }

    private static void fail(Exception failure, Context context) {
        HttpProblem.from(failure).respond(context);
    }

    private static boolean refuseMalformed(Request request, Response response, Callback callback) {
        String detail = String.valueOf(request.getAttribute(ErrorHandler.ERROR_MESSAGE));
        response.getHeaders().put(HttpHeader.CONTENT_TYPE, HttpProblem.CONTENT_TYPE);
        response.write(
                true,
                ByteBuffer.wrap(
                        HttpProblem.ofStatus(response.getStatus(), detail).body(null)),
                callback);
        return true;
    }
}
