package io.freshpipe.core.serving.index;

import io.freshpipe.core.compute.expression.GroupEvaluator;
import io.freshpipe.core.compute.expression.RowKeys;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.core.log.write.RecordValidator;
import io.freshpipe.core.storage.rowstore.RowStore;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.EventRequestFields;
import io.freshpipe.protocol.message.ReadArguments;
import io.freshpipe.protocol.message.ReadEvent;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.record.RecordCursor;
import java.util.Arrays;
import java.util.List;

/** Takes the group and the request fields that a read lacks from its decision's event. */
public final class EventArguments {
  /** The event cannot supply a read's arguments. */
  public static final class ArgumentException extends Exception {
    private static final long serialVersionUID = 1;

    public final ErrorCode code;

    private ArgumentException(ErrorCode code, String message) {
      super(message, null, false, false);
      this.code = code;
    }
  }

  private EventArguments() {}

  /** {@code groups} are all feature groups of {@code view}. */
  public static ReadArguments completeArguments(
      Request.Read read, ViewDefinition view, RowStore[] groups, Catalog catalog)
      throws ArgumentException {
    ReadEvent event = read.event();
    return event == null || !needsArguments(view)
        ? read.arguments()
        : addEventArguments(
            read.arguments(),
            event.openRecord(),
            Long.MAX_VALUE,
            view,
            Arrays.stream(groups).map(RowStore::getProgram).toList(),
            catalog);
  }

  /**
   * Like {@link #completeArguments}, for the event {@code record}, which was accepted at {@code
   * acceptedTime}.
   */
  public static ReadArguments addEventArguments(
      ReadArguments readArguments,
      RecordCursor record,
      long acceptedTime,
      ViewDefinition view,
      List<ViewProgram> programs,
      Catalog catalog)
      throws ArgumentException {
    if (!needsArguments(view)) {
      return readArguments;
    }
    StreamSchema stream = catalog.findStream(record.getStreamId());
    if (stream == null) {
      throw new ArgumentException(
          ErrorCode.UNAVAILABLE, "the node has no stream with id " + record.getStreamId());
    }
    String problem = RecordValidator.findFieldProblem(record, stream);
    if (problem != null) {
      // One of the catalogs may be outdated.
      throw new ArgumentException(ErrorCode.UNAVAILABLE, "the read's event is invalid: " + problem);
    }
    return new ReadArguments(
        view.groupBy().isEmpty() || !readArguments.group().isEmpty()
            ? readArguments.group()
            : findGroup(view, programs, stream, record),
        view.request().isEmpty()
            ? readArguments.request()
            : new EventRequestFields(stream)
                .completeRequest(readArguments.request(), view, record, acceptedTime),
        readArguments.features());
  }

  public static boolean needsArguments(ViewDefinition view) {
    return !view.request().isEmpty() || !view.groupBy().isEmpty();
  }

  /** A version that reuses features has several programs, each for some of its streams. */
  private static List<Object> findGroup(
      ViewDefinition view, List<ViewProgram> programs, StreamSchema stream, RecordCursor record)
      throws ArgumentException {
    for (ViewProgram program : programs) {
      if (program.usesStream(stream.id())) {
        return evaluateGroup(view, program.createGroupEvaluator(stream.id()), record);
      }
    }
    try {
      return evaluateGroup(
          view, programs.getFirst().getExternalGroupParts().createEvaluator(stream), record);
    } catch (IllegalArgumentException e) {
      throw new ArgumentException(
          ErrorCode.INVALID_REQUEST,
          "view %s needs a key, since %s".formatted(view.name(), e.getMessage()));
    }
  }

  private static List<Object> evaluateGroup(
      ViewDefinition view, GroupEvaluator evaluator, RecordCursor record) throws ArgumentException {
    ByteWriter rowKey =
        evaluator.findRowKey(
            record.getArray(), record.getKeyStart(), record.getKeyLength(), record);
    if (rowKey == null) {
      throw new ArgumentException(
          ErrorCode.NULL_GROUP,
          evaluator.getFailedEventCount() == 0 ? "" : evaluator.describeFailure(view.groupBy()));
    }
    return RowKeys.decodeGroup(rowKey.toByteArray());
  }
}
