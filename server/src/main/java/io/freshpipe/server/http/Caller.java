package io.freshpipe.server.http;

import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.server.security.Authenticator;
import io.freshpipe.server.security.Principal;
import io.freshpipe.server.security.Role;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The sender of an HTTP request. Each {@code require} method throws an {@link ApiException} with
 * the status 403 unless its token permits the argument.
 *
 * @param refusalLogger writes the audit log's line for a refusal
 */
record Caller(Principal principal, Authenticator authenticator, Runnable refusalLogger) {
  static final Caller LOCAL = new Caller(Principal.LOCAL, Authenticator.ALLOW_ALL, () -> {});

  void requireRole(Role role) {
    refuseRequest(principal.findRefusal(role));
  }

  void requireName(String name) {
    refuseRequest(principal.findNameRefusal(name));
  }

  /** Returns {@code stream}, whose lookups the token must be able to make. */
  StreamSchema requireLookups(StreamSchema stream) {
    refuseRequest(principal.findLookupRefusal(stream));
    return stream;
  }

  /** Requires a view's name and those of its streams, for a request that shows their events. */
  void requireHistory(String view, int version, Supplier<Catalog> catalogSupplier) {
    requireName(view);
    if (principal.names().isLimited()) {
      Catalog catalog = catalogSupplier.get();
      ViewEntry entry = catalog.findView(view, version);
      ViewDefinition definition =
          entry != null
              ? entry.definition()
              : catalog.findDroppedView(
                  each -> each.name().equals(view) && each.version() == version);
      refuseRequest(
          definition == null
              ? principal.describeNameLimit("a version that the catalog lacks")
              : principal.findHistoryRefusal(definition, catalog));
    }
  }

  /** Returns whether the response may show keys of any stream. */
  boolean maySeeAllKeys() {
    return principal.findRefusal(Role.EXPORT) == null && !principal.names().isLimited();
  }

  /** Does nothing for a null {@code reason}. */
  void refuseRequest(@Nullable String reason) {
    if (reason != null) {
      refusalLogger.run();
      throw new ApiException(HttpResponseStatus.FORBIDDEN, reason);
    }
  }
}
