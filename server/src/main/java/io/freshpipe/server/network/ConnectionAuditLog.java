package io.freshpipe.server.network;

import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.scan.ScanQuery;
import io.freshpipe.server.security.Principal;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs a client connection's requests for stored events, and those that lack their role. A command
 * sends a request for each page and partition, so an equal line is written only once.
 */
final class ConnectionAuditLog {
  private static final Logger AUDIT_LOGGER = LoggerFactory.getLogger("audit");
  private static final int MAX_REMEMBERED_ACTION_COUNT = 256;

  private final Set<String> loggedActions = new HashSet<>();

  void logRequest(Principal sender, Object remoteAddress, Request request, boolean isForbidden) {
    String action = describeAction(request, isForbidden);
    if (action == null || loggedActions.contains(action)) {
      return;
    }
    if (loggedActions.size() == MAX_REMEMBERED_ACTION_COUNT) {
      loggedActions.clear();
    }
    loggedActions.add(action);
    AUDIT_LOGGER.info("token={} address={} {}", sender.name(), remoteAddress, action);
  }

  private static @Nullable String describeAction(Request request, boolean isForbidden) {
    if (isForbidden) {
      return "request=" + request.getClass().getSimpleName() + " outcome=forbidden";
    }
    return switch (request) {
      case Request.Scan scan when scan.query().length > 0 -> describeScan(scan.query());
      case Request.ListRejected list ->
          "request=ListRejected stream_id=%d outcome=started".formatted(list.query().streamId());
      default -> null;
    };
  }

  private static String describeScan(byte[] encodedQuery) {
    try {
      ScanQuery query = ScanQuery.decode(encodedQuery);
      return "request=Scan kind=%s entity_id=%d stream_id=%d view_ids=%s outcome=started"
          .formatted(query.kind(), query.entityId(), query.events().streamId(), query.viewIds());
    } catch (MalformedDataException e) {
      return "request=Scan outcome=malformed";
    }
  }
}
