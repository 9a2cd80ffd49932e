package io.freshpipe.server.http;

import io.freshpipe.server.json.Json;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Applies the rules of RFC 9112 for a request's line and headers that the decoder leaves out. */
final class RequestHeads {
  private static final Pattern ABSOLUTE_TARGET = Pattern.compile("(?is)https?://([^/?#]*)/?(.*)");

  private RequestHeads() {}

  /** Converts an absolute target to a path and a {@code Host}, or throws {@link ApiException}. */
  static void normalizeRequest(HttpRequest request) {
    if (request.headers().getAll(HttpHeaderNames.HOST).size() > 1) {
      throw ApiException.badRequest("the request has more than one Host header");
    }
    for (String coding : request.headers().getAll(HttpHeaderNames.TRANSFER_ENCODING)) {
      if (!coding.equalsIgnoreCase("chunked")) {
        throw new ApiException(
            HttpResponseStatus.NOT_IMPLEMENTED,
            "Transfer-Encoding '"
                + Json.abbreviateText(coding)
                + "' is not supported; use chunked, and Content-Encoding for gzip");
      }
    }
    if (!request.uri().startsWith("/")) {
      Matcher target = ABSOLUTE_TARGET.matcher(request.uri());
      if (target.matches()) {
        request.setUri("/" + target.group(2)).headers().set(HttpHeaderNames.HOST, target.group(1));
      }
    }
  }
}
