package io.freshpipe.server.http;

import io.freshpipe.server.security.Authenticator;
import io.freshpipe.server.security.Principal;
import io.freshpipe.server.security.Role;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks a request's bearer token before its body is read, and writes the audit log. */
final class AccessGuard {
  private static final Logger AUDIT_LOGGER = LoggerFactory.getLogger("audit");
  private static final String BEARER_PREFIX = "Bearer ";
  private static final int MAX_LOGGED_URI_LENGTH = 300;

  private static final List<String> NAME_PARAMETERS = List.of("stream", "table", "view");

  /** These show only the cluster's state and the catalog, which every client receives. */
  private static final Set<String> ROUTES_WITHOUT_DATA =
      Set.of(
          "GET /metrics",
          "GET /v1/ages",
          "GET /v1/bootstrap",
          "GET /v1/locate",
          "GET /v1/pipeline",
          "GET /v1/sources",
          "GET /v1/status",
          "GET /v1/views",
          "GET /v1/watermarks");

  /** The handlers of these check each name in their body, through {@link ApiRequest#caller}. */
  private static final Set<String> ROUTES_WITH_NAMES_IN_BODY =
      Set.of("POST /v1/compare", "POST /v1/context", "POST /v1/explain", "POST /v1/pipeline");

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
    if (template.equals("/v1/pipeline") || template.startsWith("/v1/views/{view}/versions/")) {
      return Role.DEPLOY;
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
   * Returns the sender of a request whose route its token permits, or throws {@link ApiException}.
   */
  Caller authorizeRequest(HttpRequest request, Router.Match match, Object remoteAddress) {
    // Without a token, no request may take a share of the memory for bodies.
    boolean hasBody =
        HttpUtil.getContentLength(request, 0L) != 0 || HttpUtil.isTransferEncodingChunked(request);
    boolean isPublic = isPublicRoute(request.method(), match.template());
    Principal principal = isPublic && !hasBody ? Principal.ANONYMOUS : authenticateRequest(request);
    Caller caller =
        new Caller(
            principal, authenticator, () -> logRefusal(request, match, principal, remoteAddress));
    Role role = findRequiredRole(request.method(), match.template());
    if (role != null) {
      caller.requireRole(role);
      if (principal.names().isLimited()) {
        checkNames(caller, request.method(), match);
      }
    }
    return caller;
  }

  /** Runs an authorized request within its token's rate, and logs it if its role requires that. */
  CompletableFuture<ApiResponse> runRequest(
      HttpRequest request,
      Router.Match match,
      Object remoteAddress,
      Principal principal,
      Supplier<ApiRequest> decoder) {
    if (principal.admitRequest() > 0) {
      return CompletableFuture.completedFuture(
          ApiResponse.createError(
                  HttpResponseStatus.TOO_MANY_REQUESTS, principal.describeRateLimit())
              .withHeader("retry-after", "1"));
    }
    return isAudited(request, match)
        ? runLoggedAction(
            describeAction(request, match, principal, remoteAddress),
            match.handler(),
            decoder.get())
        : match.handler().handle(decoder.get());
  }

  /**
   * Refuses every route that neither has a name in its path nor is listed here. So a new route is
   * closed to a token with limited names, until somebody has decided what it shows.
   */
  private static void checkNames(Caller caller, HttpMethod method, Router.Match match) {
    String route = (isQuery(method) ? HttpMethod.GET : method) + " " + match.template();
    List<String> parameters =
        NAME_PARAMETERS.stream()
            .filter(name -> match.template().contains("{" + name + "}"))
            .toList();
    if (parameters.isEmpty()
        && !ROUTES_WITHOUT_DATA.contains(route)
        && !ROUTES_WITH_NAMES_IN_BODY.contains(route)) {
      caller.refuseRequest(caller.principal().describeNameLimit(route));
    }
    // A match that refuses its query has no parameters, and runs no handler.
    parameters.stream()
        .map(match.parameters()::get)
        .filter(Objects::nonNull)
        .forEach(caller::requireName);
  }

  private static boolean isAudited(HttpRequest request, Router.Match match) {
    Role role = findRequiredRole(request.method(), match.template());
    return role == Role.ADMIN || role == Role.DEPLOY || role == Role.EXPORT;
  }

  private void logRefusal(
      HttpRequest request, Router.Match match, Principal principal, Object remoteAddress) {
    if (isAudited(request, match)
        || recordRefusal(
            principal.name() + " " + findRequiredRole(request.method(), match.template()))) {
      AUDIT_LOGGER.info(
          "{} outcome=forbidden", describeAction(request, match, principal, remoteAddress));
    }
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
          authenticator.describeInvalidToken(token)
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
    // A match that refuses its query has no parameters.
    return isAudited(request, match) && !match.parameters().isEmpty()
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
