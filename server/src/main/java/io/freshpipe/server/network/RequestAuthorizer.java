package io.freshpipe.server.network;

import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.ReadEvent;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.rejected.RejectedFormat;
import io.freshpipe.protocol.scan.EventSelection;
import io.freshpipe.protocol.scan.ScanQuery;
import io.freshpipe.server.security.Principal;
import io.freshpipe.server.security.RequestRate;
import io.freshpipe.server.security.Role;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks the requests of the client protocol against their token's roles, names and rate. Each
 * switch is exhaustive, so a new request does not compile without its rules. Thread-safe.
 */
final class RequestAuthorizer {
  private final Supplier<Catalog> catalogSupplier;

  record Refusal(ErrorCode code, String reason) {}

  RequestAuthorizer(Supplier<Catalog> catalogSupplier) {
    this.catalogSupplier = catalogSupplier;
  }

  /** Returns null if the request may run, and then counts it. */
  @Nullable Refusal authorizeRequest(Principal sender, Request request) {
    Refusal refusal = toRefusal(findRoleRefusal(sender, request));
    if (refusal == null && sender.names().isLimited()) {
      try {
        refusal = findNameRefusal(sender, request);
      } catch (MalformedDataException e) {
        refusal = new Refusal(ErrorCode.INVALID_REQUEST, String.valueOf(e.getMessage()));
      }
    }
    RequestRate rate = sender.rate();
    if (refusal == null && rate != null && !admitRequest(sender, rate, request)) {
      return new Refusal(
          request instanceof Request.Write ? ErrorCode.THROTTLED : ErrorCode.OVERLOADED,
          sender.describeRateLimit());
    }
    return refusal;
  }

  private static @Nullable String findRoleRefusal(Principal sender, Request request) {
    return switch (request) {
      case Request.Write write -> sender.findRefusal(selectRole(sender, write));
      case Request.Scan scan
          when mayBeReferenceSearch(scan) && sender.findRefusal(Role.EXPORT) != null ->
          sender.findRefusal(Role.READ);
      case Request.Scan _, Request.ListRejected _ -> sender.findRefusal(Role.EXPORT);
      case Request.ReportSource _, Request.AdvanceSequence _ -> sender.findRefusal(Role.WRITE);
      case Request.Read _, Request.ReadClock _ -> sender.findRefusal(Role.READ);
      case Request.CheckOffsets _ ->
          sender.findRefusal(Role.WRITE) == null ? null : sender.findRefusal(Role.READ);
      // Every client needs these to find leaders. They hold no keys or values.
      case Request.GetRouting _, Request.Inspect _ -> null;
    };
  }

  /**
   * A record of {@link RejectedFormat} can remove invalid Kafka records, and a rekey's copy can be
   * an alias, which makes a later event a duplicate.
   */
  @SuppressWarnings("ReferenceEquality") // A token can have the name and roles of NODE.
  private static Role selectRole(Principal sender, Request.Write write) {
    boolean isTrusted = sender == Principal.NODE || sender.roles().contains(Role.ADMIN);
    try {
      return isTrusted || !(write.hasCopies() || RejectedFormat.occursIn(write.records()))
          ? Role.WRITE
          : Role.ADMIN;
    } catch (MalformedDataException e) {
      // The leader refuses the whole write, and names the cause.
      return Role.WRITE;
    }
  }

  /** A client's own upkeep is not counted, or a busy client could not find a leader. */
  private static boolean admitRequest(Principal sender, RequestRate rate, Request request) {
    return switch (request) {
      // A position needs a write, which is counted. Refusing one of the two would waste the other.
      case Request.Read read when read.isBeforeEvent() && sender.findRefusal(Role.WRITE) == null ->
          true;
      case Request.Read _ -> rate.admitRead(System.nanoTime());
      case Request.Write _, Request.Scan _, Request.ListRejected _, Request.AdvanceSequence _ ->
          sender.admitRequest() == 0;
      case Request.ReportSource _,
          Request.ReadClock _,
          Request.CheckOffsets _,
          Request.GetRouting _,
          Request.Inspect _ ->
          true;
    };
  }

  private @Nullable Refusal findNameRefusal(Principal sender, Request request) {
    return switch (request) {
      case Request.Write write -> findRecordsRefusal(sender, write.records());
      case Request.Read read -> findReadRefusal(sender, read);
      // A later page names only the random id of a scan whose query was checked.
      case Request.Scan scan ->
          scan.query().length == 0 ? null : findScanRefusal(sender, ScanQuery.decode(scan.query()));
      case Request.ListRejected list -> findStreamRefusal(sender, list.query().streamId());
      case Request.ReportSource report -> findStreamRefusal(sender, report.streamId());
      case Request.AdvanceSequence advance ->
          findStreamRefusal(sender, advance.sequence().streamId());
      case Request.ReadClock _, Request.CheckOffsets _, Request.GetRouting _, Request.Inspect _ ->
          null;
    };
  }

  private @Nullable Refusal findRecordsRefusal(Principal sender, byte[] records) {
    RecordCursor record = new RecordCursor();
    record.reset(records, 0, records.length);
    Refusal refusal = null;
    for (int checkedId = -1; refusal == null && record.next(); checkedId = record.getStreamId()) {
      refusal =
          record.getStreamId() == checkedId
              ? null
              : findStreamRefusal(sender, record.getStreamId());
    }
    return refusal;
  }

  /** A retry's read takes request fields from the stored copy of its event. */
  private @Nullable Refusal findReadRefusal(Principal sender, Request.Read read) {
    Refusal refusal = toRefusal(sender.findNameRefusal(read.view()));
    List<String> otherViews = read.arguments().otherViews();
    for (int index = 0; refusal == null && index < otherViews.size(); index++) {
      refusal = toRefusal(sender.findNameRefusal(otherViews.get(index)));
    }
    ReadEvent event = read.event();
    return refusal != null || event == null
        ? refusal
        : findStreamRefusal(sender, event.openRecord().getStreamId());
  }

  private @Nullable Refusal findScanRefusal(Principal sender, ScanQuery query) {
    int streamId = query.events().streamId();
    if (streamId == EventSelection.ALL_STREAMS) {
      return toRefusal(sender.describeNameLimit("all streams"));
    }
    Refusal refusal =
        streamId == EventSelection.NONE.streamId() ? null : findStreamRefusal(sender, streamId);
    StreamSchema stream = catalogSupplier.get().findStream(streamId);
    if (refusal == null && stream != null && query.kind() == ScanQuery.Kind.REFERENCES) {
      return toRefusal(sender.findLookupRefusal(stream));
    }
    if (query.kind() == ScanQuery.Kind.DROPPED_VIEW && !query.keys().isEmpty()) {
      return toRefusal(sender.findNameRefusal(query.keys().getFirst().value()));
    }
    for (int index = 0; refusal == null && index < query.viewIds().size(); index++) {
      int viewId = query.viewIds().get(index);
      Catalog catalog = catalogSupplier.get();
      ViewEntry entry = catalog.findView(viewId);
      ViewDefinition view =
          entry != null ? entry.definition() : catalog.findDroppedView(each -> each.id() == viewId);
      refusal =
          view == null
              ? new Refusal(ErrorCode.UNAVAILABLE, "this node has no view with the id " + viewId)
              : toRefusal(sender.findHistoryRefusal(view, catalog));
    }
    return refusal;
  }

  /** This node may have yet to learn of the stream, while the partition's leader has it. */
  private @Nullable Refusal findStreamRefusal(Principal sender, int streamId) {
    Catalog catalog = catalogSupplier.get();
    StreamSchema stream = catalog.findStream(streamId);
    if (stream != null) {
      return toRefusal(sender.findNameRefusal(stream.name()));
    }
    return new Refusal(
        catalog.isStreamDropped(streamId) ? ErrorCode.STALE_CATALOG : ErrorCode.UNAVAILABLE,
        "this node has no stream with the id " + streamId);
  }

  private static @Nullable Refusal toRefusal(@Nullable String reason) {
    return reason == null ? null : new Refusal(ErrorCode.FORBIDDEN, reason);
  }

  /** A poll without a query names only the random id of a scan whose query was checked. */
  private static boolean mayBeReferenceSearch(Request.Scan scan) {
    return scan.query().length == 0 || ScanQuery.selectsReferences(scan.query());
  }
}
