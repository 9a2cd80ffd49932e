package io.freshpipe.server.http;

import io.freshpipe.server.security.Authenticator;
import io.freshpipe.server.security.Principal;
import io.freshpipe.server.security.Role;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks a request's bearer token before its body is read, and logs admin actions. */
final class AccessGuard {
  private static final Logger AUDIT_LOGGER = LoggerFactory.getLogger("audit");
  private static final String BEARER_PREFIX = "Bearer ";
  private static final int MAX_LOGGED_URI_LENGTH = 300;

  private final Authenticator authenticator;

  AccessGuard(Authenticator authenticator) {
    this.authenticator = authenticator;
  }

  /** Returns whether a route is a health check or a static file, which need no token. */
  static boolean isPublicRoute(HttpMethod method, String template) {
    return isQuery(method)
        && (template.equals("/v1/openapi.yaml")
            || (template.startsWith("/")
                && !template.startsWith("/v1/")
                && !template.equals("/metrics")));
  }

  /**
   * Returns the role that a route needs, or null for any. A new route that is not a GET needs
   * {@code admin}.
   */
  static @Nullable Role findRequiredRole(HttpMethod method, String template) {
    if (template.equals(Router.UNMATCHED)
        || template.equals("/v1/bootstrap")
        || isPublicRoute(method, template)) {
      return null;
    }
    if (template.endsWith("/barrier")) {
      return Role.WRITE;
    }
    if (template.equals("/v1/explain") || template.equals("/v1/compare")) {
      return Role.EXPORT;
    }
    if (isQuery(method) || template.equals("/v1/context")) {
      return Role.READ;
    }
    return method.equals(HttpMethod.POST) && template.startsWith("/v1/streams/{stream}/")
        ? Role.WRITE
        : Role.ADMIN;
  }

  /**
   * Returns whether {@code request} has a valid token. For null, returns whether none is needed.
   */
  boolean isAuthenticated(@Nullable HttpRequest request) {
    return authenticator.findPrincipal(request == null ? null : findToken(request)) != null;
  }

  /**
   * Returns {@code match}, with logging if it is an admin action, or throws {@link ApiException}.
   */
  Router.Match authorizeRequest(HttpRequest request, Router.Match match, Object remoteAddress) {
    // Without a token, no request may take a share of the memory for bodies.
    boolean hasBody =
        HttpUtil.getContentLength(request, 0L) != 0 || HttpUtil.isTransferEncodingChunked(request);
    if (isPublicRoute(request.method(), match.template()) && !hasBody) {
      return match;
    }
    Principal principal = authenticateRequest(request);
    Role role = findRequiredRole(request.method(), match.template());
    String refusal = role == null ? null : principal.findRefusal(role);
    String action =
        role == Role.ADMIN || role == Role.EXPORT
            ? describeAction(request, principal, remoteAddress)
            : null;
    if (refusal != null) {
      if (action != null) {
        AUDIT_LOGGER.info("{} outcome=forbidden", action);
      }
      throw new ApiException(HttpResponseStatus.FORBIDDEN, refusal);
    }
    return action == null
        ? match
        : new Router.Match(
            match.template(),
            apiRequest -> runLoggedAction(action, match.handler(), apiRequest),
            match.parameters());
  }

  /** Throws {@link ApiException} unless the request's token has {@code role}. */
  void checkRole(HttpRequest request, Role role) {
    String reason = authenticateRequest(request).findRefusal(role);
    if (reason != null) {
      throw new ApiException(HttpResponseStatus.FORBIDDEN, reason);
    }
  }

  private Principal authenticateRequest(HttpRequest request) {
    String token = findToken(request);
    Principal principal = authenticator.findPrincipal(token);
    if (principal == null) {
      throw new ApiException(
          HttpResponseStatus.UNAUTHORIZED,
          Authenticator.describeInvalidToken(token)
              + "; send 'Authorization: Bearer TOKEN', or set FRESHPIPE_TOKEN for a command");
    }
    return principal;
  }

  /** Logs before the action too, since the node may crash between its effect and its response. */
  private static CompletableFuture<ApiResponse> runLoggedAction(
      String action, Router.Handler handler, ApiRequest request) {
    AUDIT_LOGGER.info("{} outcome=started body_bytes={}", action, request.body().length);
    return CompletableFuture.completedFuture(request)
        .thenCompose(handler::handle)
        .exceptionally(ConnectionHandler::describeHandlerFailure)
        .thenApply(
            response -> {
              AUDIT_LOGGER.info("{} outcome={}", action, response.status().code());
              return response;
            });
  }

  private static String describeAction(
      HttpRequest request, Principal principal, Object remoteAddress) {
    String uri =
        request.uri().substring(0, Math.min(request.uri().length(), MAX_LOGGED_URI_LENGTH));
    return "token=%s address=%s method=%s uri=%s"
        .formatted(
            principal.name(), remoteAddress, request.method(), uri.replaceAll("[^!-~]", "?"));
  }

  private static @Nullable String findToken(HttpRequest request) {
    String header = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
    return header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())
        ? header.substring(BEARER_PREFIX.length()).strip()
        : null;
  }

  private static boolean isQuery(HttpMethod method) {
    return method.equals(HttpMethod.GET) || method.equals(HttpMethod.HEAD);
  }
}
