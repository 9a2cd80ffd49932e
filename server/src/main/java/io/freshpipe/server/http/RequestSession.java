package io.freshpipe.server.http;

import io.freshpipe.client.Session;
import io.freshpipe.server.gateway.DataGateway;
import org.jspecify.annotations.Nullable;

/**
 * The session that a request's {@code session_token} names.
 *
 * @param isShared whether it is the sidecar's, which concurrent requests can use
 */
record RequestSession(Session session, boolean isShared) {
  private static final String SHARED_TOKEN = "sidecar";

  /** Continues the session of {@code token}, or starts one if it is null or empty. */
  static RequestSession openSession(@Nullable String token, DataGateway gateway) {
    if (token == null || token.isEmpty()) {
      return new RequestSession(new Session(), false);
    }
    // A caller appends '~' after concurrent requests, all of which the shared session covers.
    if (token.equals(SHARED_TOKEN) || token.equals(SHARED_TOKEN + "~")) {
      Session shared = gateway.findSharedSession();
      if (shared == null) {
        throw ApiException.badRequest("session_token '" + token + "' is valid only at a sidecar");
      }
      return new RequestSession(shared, true);
    }
    try {
      return new RequestSession(Session.fromToken(token), false);
    } catch (IllegalArgumentException e) {
      throw ApiException.badRequest("session_token: " + e.getMessage());
    }
  }

  String toToken() {
    return isShared ? SHARED_TOKEN : session.toToken();
  }
}
