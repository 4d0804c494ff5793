package dev.hopmail.gateway.http;

import io.javalin.http.Context;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.zip.GZIPOutputStream;

/** An answer that is encoded and compressed once and served many times. */
public record Document(String contentType, byte[] plain, byte[] gzipped) {
    public static Document of(String contentType, byte[] plain) {
        ByteArrayOutputStream gzipped = new ByteArrayOutputStream();
        try (GZIPOutputStream out = new GZIPOutputStream(gzipped)) {
            out.write(plain);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new Document(contentType, plain, gzipped.toByteArray());
    }

    public static Document resource(String contentType, String path) {
        try (InputStream in = Objects.requireNonNull(Document.class.getResourceAsStream(path), path)) {
            return of(contentType, in.readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public void respond(Context context) {
        String accepted = context.header("Accept-Encoding");
        boolean gzip = accepted != null && accepted.contains("gzip");
        if (gzip) {
            context.header("Content-Encoding", "gzip");
        }
        byte[] body = gzip ? gzipped : plain;
        context.contentType(contentType).res().setContentLength(body.length);
        try {
            // Javalin would answer a result with 304 if its tag was the same, and a tag here counts only orders.
            context.outputStream().write(body);
        } catch (IOException _) {
            // The caller has hung up.
        }
    }
}
