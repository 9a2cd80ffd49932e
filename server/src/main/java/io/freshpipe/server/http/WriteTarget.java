package io.freshpipe.server.http;

import io.freshpipe.client.EncodedEvent;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.client.RowEncoder;
import io.freshpipe.client.WriteResult;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.server.json.Json;
import io.freshpipe.server.json.ParsedEvent;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;

/** The stream or table to which a request writes. */
record WriteTarget(StreamSchema schema, ApiRequest request) {
  private static final Pattern WRITE_ID = Pattern.compile("[\\w-]{1,64}");

  WriteTarget {
    String writeId = request.findString("write_id");
    if (writeId != null && !WRITE_ID.matcher(writeId).matches()) {
      throw ApiException.badRequest(
          "write_id must have 1 to 64 ASCII letters, digits, '_' and '-', but is '"
              + Json.abbreviateText(writeId)
              + "'");
    }
  }

  /**
   * Encodes the body's events or rows, or the deletion that the path names.
   *
   * @param converter receives each one as soon as it is encoded
   */
  <T> List<T> parseRequest(
      FreshpipeClient client,
      LongConsumer heapCounter,
      ToLongFunction<T> sizeEstimator,
      Function<EncodedEvent, T> converter) {
    String key = request.findString("key");
    if (key != null) {
      return List.of(converter.apply(encodeDeletion(client, key)));
    }
    RowEncoder rows = schema.isTable() ? createRowEncoder(client) : null;
    return EventBatchParser.parseBatch(
        request.body(),
        heapCounter,
        sizeEstimator,
        parsed ->
            converter.apply(
                switch (parsed) {
                  case ParsedEvent.Invalid invalid -> EncodedEvent.createInvalid(invalid.error());
                  case ParsedEvent.Valid valid when rows != null ->
                      rows.encodeRow(valid.properties(), null);
                  case ParsedEvent.Valid valid -> client.encode(schema.name(), valid.properties());
                }));
  }

  List<WriteResult> checkResults(List<EncodedEvent> events, List<WriteResult> results) {
    return schema.isTable() ? RowEncoder.rejectLateRows(schema, events, results) : results;
  }

  /** An invalid deletion is a 400, since its caller may check only the HTTP status. */
  private EncodedEvent encodeDeletion(FreshpipeClient client, String key) {
    OptionalLong version =
        request.findString("version") == null
            ? OptionalLong.empty()
            : OptionalLong.of(request.getLong("version", Long.MIN_VALUE, Long.MAX_VALUE));
    EncodedEvent deletion = createRowEncoder(client).encodeDeletion(key, version, null);
    String error = deletion.getError();
    if (error != null) {
      throw ApiException.badRequest(error);
    }
    return deletion;
  }

  private RowEncoder createRowEncoder(FreshpipeClient client) {
    return client.newRowEncoder(
        schema,
        Objects.requireNonNullElseGet(request.findString("write_id"), RowEncoder::createWriteId));
  }
}
