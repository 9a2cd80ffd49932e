package io.freshpipe.server.http;

import io.freshpipe.server.json.Json;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.NetUtil;
import java.net.InetAddress;

/**
 * Keeps web pages of other origins away from the API.
 *
 * <p>The API accepts any content type, so a browser would send a cross-origin POST without a
 * preflight. The {@code Origin} check stops that. A page that rebinds its own DNS name to 127.0.0.1
 * has a matching {@code Origin}, so a node that listens on loopback also checks {@code Host}.
 */
final class OriginGuard {
  private final boolean isLoopback;
  private final String bindHost;

  /** Creates a guard for a listener. {@code bindHost} is the configured name of its address. */
  OriginGuard(boolean isLoopback, String bindHost) {
    this.isLoopback = isLoopback;
    this.bindHost = bindHost;
  }

  /** Throws {@link ApiException} if the headers show a request from another origin. */
  void checkHeaders(HttpHeaders headers) {
    String host = headers.get(HttpHeaderNames.HOST);
    if (isLoopback && host != null && !isLocalName(removePort(host))) {
      throw new ApiException(
          HttpResponseStatus.FORBIDDEN,
          "Host '"
              + Json.abbreviateText(host)
              + "' is not allowed: this node listens on loopback; use localhost or 127.0.0.1");
    }
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    String site = headers.get("sec-fetch-site", "none");
    // No page can set that header, and it is right even behind a proxy that replaces Host.
    if (origin != null
        && !site.equals("same-origin")
        && !origin.equalsIgnoreCase("http://" + host)
        && !origin.equalsIgnoreCase("https://" + host)) {
      throw new ApiException(
          HttpResponseStatus.FORBIDDEN,
          "Origin '"
              + Json.abbreviateText(origin)
              + "' differs from Host: cross-origin requests are refused, and a proxy must preserve Host");
    }
    // A browser sends no Origin with a GET for an image, a script or a frame.
    boolean isTopLevelNavigation = "document".equals(headers.get("sec-fetch-dest"));
    if (!site.equals("none") && !site.equals("same-origin") && !isTopLevelNavigation) {
      throw new ApiException(
          HttpResponseStatus.FORBIDDEN,
          "Sec-Fetch-Site '"
              + Json.abbreviateText(site)
              + "' is not allowed: cross-origin requests are refused");
    }
  }

  private boolean isLocalName(String name) {
    if (name.equalsIgnoreCase("localhost") || name.equalsIgnoreCase(bindHost)) {
      return true;
    }
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(name);
    return literal != null && literal.isLoopbackAddress();
  }

  private static String removePort(String host) {
    int colonIndex = host.lastIndexOf(':');
    return colonIndex > host.lastIndexOf(']') ? host.substring(0, colonIndex) : host;
  }
}
