package io.freshpipe.core.serving;

import io.freshpipe.core.expression.RowKeys;
import io.freshpipe.core.feature.ViewProgram;
import io.freshpipe.core.partition.RecordValidator;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.ReadArguments;
import io.freshpipe.protocol.message.ReadEvent;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.ScalarValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

  /** {@code program} is that of any feature group of {@code view}. */
  public static ReadArguments completeArguments(
      Request.Read read, ViewDefinition view, ViewProgram program, Catalog catalog)
      throws ArgumentException {
    ReadEvent event = read.event();
    return event == null || !needsArguments(view)
        ? read.arguments()
        : addEventArguments(read.arguments(), event.openRecord(), view, program, catalog);
  }

  /** Like {@link #completeArguments}, for the event {@code record}. */
  public static ReadArguments addEventArguments(
      ReadArguments readArguments,
      RecordCursor record,
      ViewDefinition view,
      ViewProgram program,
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
    ReadArguments arguments = readArguments.withEventFields(view, stream, record);
    if (view.groupBy().isEmpty() || !arguments.group().isEmpty()) {
      return arguments;
    }
    List<Object> group =
        Arrays.stream(program.getStreamIds()).anyMatch(id -> id == stream.id())
            ? evaluateGroup(program, record)
            : selectFieldsByName(view, stream, record);
    if (group == null) {
      throw new ArgumentException(
          ErrorCode.NULL_GROUP, "the event has no group in view " + view.name());
    }
    return new ReadArguments(group, arguments.request(), arguments.features());
  }

  public static boolean needsArguments(ViewDefinition view) {
    return !view.request().isEmpty() || !view.groupBy().isEmpty();
  }

  private static @Nullable List<Object> evaluateGroup(ViewProgram program, RecordCursor record) {
    byte[] rowKey = program.findRowKey(record);
    return rowKey == null ? null : RowKeys.decodeGroup(rowKey);
  }

  /** The parts are compiled only for the view's own streams. */
  private static @Nullable List<Object> selectFieldsByName(
      ViewDefinition view, StreamSchema stream, RecordCursor record) throws ArgumentException {
    List<Object> group = new ArrayList<>();
    for (ViewDefinition.GroupPart part : view.groupBy()) {
      Object value = ScalarValues.getField(record, findFieldIndex(view, part, stream), part.type());
      if (value == null) {
        return null;
      }
      group.add(value);
    }
    return group;
  }

  private static int findFieldIndex(
      ViewDefinition view, ViewDefinition.GroupPart part, StreamSchema stream)
      throws ArgumentException {
    int index = part.findFieldIndex(stream);
    if (index < 0) {
      throw new ArgumentException(
          ErrorCode.INVALID_REQUEST,
          "view %s needs a key, since stream %s has no field %s"
              .formatted(view.name(), stream.name(), part.expression()));
    }
    return index;
  }
}
