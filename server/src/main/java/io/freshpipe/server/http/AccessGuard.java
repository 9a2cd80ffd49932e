package io.freshpipe.server.http;

import io.freshpipe.server.security.Authenticator;
import io.freshpipe.server.security.Principal;
import io.freshpipe.server.security.Role;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks a request's bearer token before its body is read, and writes the audit log. */
final class AccessGuard {
  private static final Logger AUDIT_LOGGER = LoggerFactory.getLogger("audit");
  private static final String BEARER_PREFIX = "Bearer ";
  private static final int MAX_LOGGED_URI_LENGTH = 300;

  private final Authenticator authenticator;
  private final Map<String, Long> loggedSecondsByRefusal = new ConcurrentHashMap<>();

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
    if (template.equals("/v1/explain")
        || template.equals("/v1/compare")
        || (isQuery(method) && template.endsWith("/rejected"))) {
      return Role.EXPORT;
    }
    if (isQuery(method) || template.equals("/v1/context")) {
      return Role.READ;
    }
    return (method.equals(HttpMethod.POST) && template.startsWith("/v1/streams/{stream}/"))
            || template.startsWith("/v1/tables/{table}/rows")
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
    Role role = findRequiredRole(request.method(), match.template());
    Principal principal = checkRole(request, match, remoteAddress, role);
    if (role != Role.ADMIN && role != Role.EXPORT) {
      return match;
    }
    String action = describeAction(request, match, principal, remoteAddress);
    return new Router.Match(
        match.template(),
        apiRequest -> runLoggedAction(action, match.handler(), apiRequest),
        match.parameters());
  }

  /** Throws {@link ApiException} unless the request's token is valid, and has {@code role}. */
  Principal checkRole(
      HttpRequest request, Router.Match match, Object remoteAddress, @Nullable Role role) {
    Principal principal = authenticateRequest(request);
    String refusal = role == null ? null : principal.findRefusal(role);
    if (refusal == null) {
      return principal;
    }
    if (role == Role.ADMIN || role == Role.EXPORT || recordRefusal(refusal)) {
      AUDIT_LOGGER.info(
          "{} outcome=forbidden", describeAction(request, match, principal, remoteAddress));
    }
    throw new ApiException(HttpResponseStatus.FORBIDDEN, refusal);
  }

  boolean hasRole(HttpRequest request, Role role) {
    return authenticator.findRefusal(findToken(request), role) == null;
  }

  /**
   * Returns whether {@code refusal}, which names a token and a role, is the first of this second. A
   * misconfigured application repeats its reads and writes thousands of times a second.
   */
  private boolean recordRefusal(String refusal) {
    Long second = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime());
    return !second.equals(loggedSecondsByRefusal.put(refusal, second));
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
      HttpRequest request, Router.Match match, Principal principal, Object remoteAddress) {
    String uri = formatUri(request, match);
    return "token=%s address=%s method=%s uri=%s"
        .formatted(
            principal.name(),
            remoteAddress,
            request.method(),
            uri.substring(0, Math.min(uri.length(), MAX_LOGGED_URI_LENGTH))
                .replaceAll("[^!-~]", "?"));
  }

  /** Omits what can hold an entity's key: a read's parameters, and a query that no route takes. */
  private static String formatUri(HttpRequest request, Router.Match match) {
    Role role = findRequiredRole(request.method(), match.template());
    // A match that refuses its query has no parameters.
    return (role == Role.ADMIN || role == Role.EXPORT) && !match.parameters().isEmpty()
        ? request.uri()
        : match.template();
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
