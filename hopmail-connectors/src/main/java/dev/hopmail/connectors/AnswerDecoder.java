package dev.hopmail.connectors;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads an answer as leniently as small servers need. That is safe, since it reads only one, and a connection is used again
 * only if nothing followed that.
 *
 * <p>Netty has no setting for blanks after a chunk's size, so they are turned into zeros before it.
 */
final class AnswerDecoder extends HttpResponseDecoder {
    private static final int HEADER_BYTES = 384 << 10;
    private static final Pattern SIZE = Pattern.compile("[ \t]*(\\p{XDigit}+)[ \t]*");

    private boolean chunked;
    /** Of the chunk whose size was last seen. */
    private long bytesLeft;

    private boolean atEnd;

    AnswerDecoder() {
        super(new HttpDecoderConfig()
                .setMaxHeaderSize(HEADER_BYTES)
                .setStrictLineParsing(false)
                .setUseRfc9112TransferEncoding(false)
                .setAllowDuplicateContentLengths(true));
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf bytes, List<Object> out) throws Exception {
        if (chunked && bytesLeft == 0) {
            readSize(bytes);
        }
        int before = out.size();
        super.decode(context, bytes, out);
        for (Object part : out.subList(before, out.size())) {
            if (part instanceof HttpResponse response) {
                chunked = HttpUtil.isTransferEncodingChunked(response);
            } else if (chunked && part instanceof HttpContent content) {
                bytesLeft -= content.content().readableBytes();
            }
        }
        atEnd = out.size() > before && out.getLast() instanceof LastHttpContent && !bytes.isReadable();
    }

    /** Whether the last byte that has come was the last of an answer. */
    boolean atEnd() {
        return atEnd;
    }

    /** A 205 has no content either, so a server that gives it no length need not be waited for to close. */
    @Override
    protected boolean isContentAlwaysEmpty(HttpMessage message) {
        return super.isContentAlwaysEmpty(message)
                || (message instanceof HttpResponse response
                        && response.status().equals(HttpResponseStatus.RESET_CONTENT)
                        && !HttpUtil.isContentLengthSet(response)
                        && !HttpUtil.isTransferEncodingChunked(response));
    }

    private void readSize(ByteBuf bytes) {
        int length = bytes.bytesBefore((byte) '\n');
        Matcher size = SIZE.matcher(bytes.toString(bytes.readerIndex(), Math.max(0, length), US_ASCII));
        if (size.lookingAt()) {
            bytesLeft = Long.parseLong(size.group(1), 16);
            chunked = bytesLeft > 0;
            if (size.end() == length - 1 && bytes.getByte(bytes.readerIndex() + size.end()) == '\r') {
                String digits = "0".repeat(size.end() - size.group(1).length()) + size.group(1);
                bytes.setCharSequence(bytes.readerIndex(), digits, US_ASCII);
            }
        }
    }
}
