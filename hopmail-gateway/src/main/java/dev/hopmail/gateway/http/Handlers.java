package dev.hopmail.gateway.http;

import io.javalin.config.RoutesConfig;
import io.javalin.http.Handler;
import io.javalin.http.HandlerType;

/** Adds routes to a site. */
public final class Handlers {
    private Handlers() {}

    /** A GET serves HEAD too. Left alone, Javalin answers every HEAD with 200 and runs no handler. */
    public static void add(RoutesConfig routes, HandlerType method, String path, Handler handler) {
        routes.addHttpHandler(method, path, handler);
        if (method.equals(HandlerType.GET)) {
            routes.head(path, handler);
        }
    }

    public static void get(RoutesConfig routes, String path, Handler handler) {
        add(routes, HandlerType.GET, path, handler);
    }
}
