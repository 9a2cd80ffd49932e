package io.freshpipe.server.http;

import io.freshpipe.server.json.Json;
import io.netty.handler.codec.http.HttpMethod;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Serves the dashboard's static files from the jar. They hold no data, so they need no token. */
final class DashboardRoutes {
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";
  private static final List<String> MODULE_NAMES =
      List.of(
          "api", "chart", "dom", "format", "lookup", "main", "partitions", "tables", "versions");

  private final Map<String, ApiResponse> files = new HashMap<>();

  DashboardRoutes() {
    MODULE_NAMES.forEach(
        name -> files.put(name + ".js", loadFile(name + ".js", "text/javascript; charset=utf-8")));
    files.put("style.css", loadFile("style.css", "text/css; charset=utf-8"));
    files.put("icon.svg", loadFile("icon.svg", "image/svg+xml"));
  }

  void addRoutes(Router router) {
    ApiResponse page =
        loadFile("index.html", "text/html; charset=utf-8")
            .withHeader("content-security-policy", CONTENT_SECURITY_POLICY);
    router.addRoute(HttpMethod.GET, "/", _ -> CompletableFuture.completedFuture(page));
    router.addRoute(
        HttpMethod.GET,
        "/dashboard/{file}",
        request -> CompletableFuture.completedFuture(getFile(request.getString("file"))));
  }

  private ApiResponse getFile(String name) {
    ApiResponse file = files.get(name);
    if (file == null) {
      throw ApiException.notFound("the dashboard has no file '" + Json.abbreviateText(name) + "'");
    }
    return file;
  }

  private static ApiResponse loadFile(String name, String contentType) {
    return ApiResponse.loadResource("dashboard/" + name, contentType);
  }
}
