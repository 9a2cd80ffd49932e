package io.freshpipe.server.http;

import io.freshpipe.server.json.Json;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Maps a method and path to a handler, and refuses query parameters that the route does not
 * declare.
 */
final class Router {
  /** Serves one route. It must not block, and may throw or fail with {@link ApiException}. */
  @FunctionalInterface
  interface Handler {
    CompletableFuture<ApiResponse> handle(ApiRequest request);
  }

  /** A route. In {@code template}, a segment such as <code>{view}</code> is a path parameter. */
  record Route(
      HttpMethod method,
      String template,
      List<String> segments,
      List<String> queryParameters,
      Handler handler) {}

  /**
   * A request's handler and its decoded parameters.
   *
   * @param template the route's path template, or {@link #UNMATCHED}
   */
  record Match(String template, Handler handler, Map<String, String> parameters) {}

  static final String UNMATCHED = "unmatched";

  private final List<Route> routes = new ArrayList<>();
  private final String unmatchedAdvice;

  Router() {
    this("GET /v1/openapi.yaml lists the routes");
  }

  /** {@code unmatchedAdvice} ends the error for a path that no route has. */
  Router(String unmatchedAdvice) {
    this.unmatchedAdvice = unmatchedAdvice;
  }

  void addRoute(HttpMethod method, String template, Handler handler, String... queryParameters) {
    routes.add(new Route(method, template, splitPath(template), List.of(queryParameters), handler));
  }

  List<Route> getRoutes() {
    return List.copyOf(routes);
  }

  /** Returns the matching route, or a handler that answers with the reason why there is none. */
  Match matchRequest(HttpMethod method, String uri) {
    try {
      QueryStringDecoder decoder =
          QueryStringDecoder.builder().semicolonIsNormalChar(true).build(uri);
      return matchRoute(method.equals(HttpMethod.HEAD) ? HttpMethod.GET : method, decoder);
    } catch (IllegalArgumentException e) {
      return refuseRequest(
          UNMATCHED,
          ApiException.badRequest("the request URI has an invalid percent-encoding").toResponse());
    }
  }

  private Match matchRoute(HttpMethod method, QueryStringDecoder uri) {
    List<String> segments = splitPath(uri.rawPath());
    List<String> allowedMethods = new ArrayList<>();
    for (Route route : routes) {
      Map<String, String> parameters = matchPath(route.segments(), segments);
      if (parameters == null) {
        continue;
      }
      if (route.method().equals(method)) {
        return matchQuery(route, uri, parameters);
      }
      allowedMethods.add(route.method().name());
    }
    String path = Json.abbreviateText(uri.rawPath());
    if (allowedMethods.isEmpty()) {
      return refuseRequest(
          UNMATCHED,
          ApiException.notFound("no route matches " + path + "; " + unmatchedAdvice).toResponse());
    }
    String allowed = String.join(", ", allowedMethods);
    String message =
        "method %s is not allowed for %s; use %s"
            .formatted(Json.abbreviateText(method.name()), path, allowed);
    return refuseRequest(
        UNMATCHED,
        ApiResponse.createError(HttpResponseStatus.METHOD_NOT_ALLOWED, message)
            .withHeader("allow", allowed));
  }

  private static Match matchQuery(
      Route route, QueryStringDecoder uri, Map<String, String> parameters) {
    for (Map.Entry<String, List<String>> entry : uri.parameters().entrySet()) {
      String name = entry.getKey();
      String problem = null;
      if (!route.queryParameters().contains(name)) {
        problem =
            "unknown query parameter '%s'; %s accepts %s"
                .formatted(
                    Json.abbreviateText(name),
                    route.template(),
                    route.queryParameters().isEmpty() ? "none" : route.queryParameters());
      } else if (entry.getValue().size() > 1) {
        problem = "query parameter '" + name + "' is given more than once";
      }
      if (problem != null) {
        return refuseRequest(route.template(), ApiException.badRequest(problem).toResponse());
      }
      parameters.put(name, entry.getValue().getFirst());
    }
    return new Match(route.template(), route.handler(), parameters);
  }

  private static @Nullable Map<String, String> matchPath(
      List<String> template, List<String> segments) {
    if (template.size() != segments.size()) {
      return null;
    }
    Map<String, String> parameters = new HashMap<>();
    for (int index = 0; index < template.size(); index++) {
      String expected = template.get(index);
      String actual = segments.get(index);
      if (expected.startsWith("{") && !actual.isEmpty()) {
        parameters.put(
            expected.substring(1, expected.length() - 1), new QueryStringDecoder(actual).path());
      } else if (!expected.equals(actual)) {
        return null;
      }
    }
    return parameters;
  }

  private static List<String> splitPath(String path) {
    return List.of(path.split("/", -1));
  }

  private static Match refuseRequest(String template, ApiResponse response) {
    return new Match(template, _ -> CompletableFuture.completedFuture(response), Map.of());
  }
}
