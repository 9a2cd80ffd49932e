package io.freshpipe.cli.pipelinetest;

import io.freshpipe.client.Features;
import io.freshpipe.client.InputMapping;
import io.freshpipe.client.InputTimes;
import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadArgumentEncoder;
import io.freshpipe.client.StoredKeys;
import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.core.serving.scan.KeyFold;
import io.freshpipe.core.serving.scan.KeyRows;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordTimes;
import io.freshpipe.protocol.record.RecordWriter;
import io.freshpipe.protocol.scan.ScanRow;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** Computes the reads of test cases with the fold that nodes use. */
final class CaseRunner {
  private static final long MAX_ROW_BYTES = 256 << 20;
  private static final double RELATIVE_TOLERANCE = 1e-9;

  private final Catalog catalog;
  private final Map<String, KeyFold> foldsByView = new HashMap<>();

  CaseRunner(Catalog catalog) {
    this.catalog = catalog;
  }

  /**
   * Returns a line for each unexpected value. Throws {@link IllegalArgumentException} for an
   * invalid case.
   */
  List<String> checkCase(CaseFile.Case testCase) {
    if (testCase.reads().stream().allMatch(read -> read.expected().isEmpty())) {
      throw new IllegalArgumentException("no read has an expected value");
    }
    List<RecordCursor> records = new ArrayList<>();
    for (Map.Entry<String, List<Map<String, @Nullable Object>>> stream :
        testCase.events().entrySet()) {
      records.addAll(encodeEvents(catalog.requireStream(stream.getKey()), stream.getValue()));
    }
    List<String> failures = new ArrayList<>();
    for (CaseFile.Read read : testCase.reads()) {
      Features features = computeFeatures(read, records);
      read.expected()
          .forEach(
              (name, expected) -> {
                String error = features.getErrors().get(name);
                if (error != null || !areEqual(expected, features.getValue(name))) {
                  String actual =
                      error == null
                          ? JsonMapper.shared().writeValueAsString(features.getValue(name))
                          : "an error (" + error + ")";
                  failures.add(
                      "%s %s at %s: %s is %s, expected %s"
                          .formatted(
                              read.view(),
                              read.key(),
                              read.evaluatedAt(),
                              name,
                              actual,
                              JsonMapper.shared().writeValueAsString(expected)));
                }
              });
    }
    return failures;
  }

  /**
   * Returns a record for each key of each event that is no duplicate, if the events arrive at their
   * times.
   */
  private static List<RecordCursor> encodeEvents(
      StreamSchema stream, List<Map<String, @Nullable Object>> events) {
    InputMapping mapping = new InputMapping(stream);
    List<RecordCursor> records = new ArrayList<>();
    Map<List<Object>, List<Long>> timesByIdentity = new HashMap<>();
    for (int index = 0; index < events.size(); index++) {
      for (RecordCursor record :
          encodeEvent(
              mapping,
              Objects.requireNonNullElse(events.get(index), Collections.emptyMap()),
              index)) {
        List<Long> times =
            timesByIdentity.computeIfAbsent(
                List.of(record.getEntityId(), record.decodeKey(), record.decodeEventId()),
                _ -> new ArrayList<>());
        if (times.stream()
            .noneMatch(
                time ->
                    Math.abs(time - record.getTimeMillis()) <= RecordTimes.RESEND_WINDOW_MILLIS)) {
          times.add(record.getTimeMillis());
          records.add(record);
        }
      }
    }
    return records;
  }

  private static List<RecordCursor> encodeEvent(
      InputMapping mapping, Map<String, @Nullable Object> event, int index) {
    StreamSchema stream = mapping.getSchema();
    InputMapping.Match match = mapping.matchNames(event);
    Object time = match.values()[mapping.getEventTime().index()];
    if (time == null || !match.unknownNames().isEmpty()) {
      throw new IllegalArgumentException(
          "events.%s[%d] %s"
              .formatted(
                  stream.name(),
                  index,
                  time == null
                      ? "lacks " + stream.eventTimeField()
                      : "has the unknown fields " + match.unknownNames()));
    }
    Object eventId =
        Objects.requireNonNullElse(
            match.values()[mapping.getEventId().index()], "event at index " + index);
    RecordWriter writer = new RecordWriter();
    writer.beginEvent(
        eventId.toString().getBytes(StandardCharsets.UTF_8),
        InputTimes.toEpochMillis(stream.eventTimeField(), time));
    @Nullable Object[] values = new Object[stream.fields().size()];
    for (int field = 0; field < values.length; field++) {
      values[field] = mapping.getProperties().get(field).convertValue(match.values()[field]);
      writer.addValue(values[field]);
    }
    List<RecordCursor> records = new ArrayList<>();
    for (StreamSchema.KeyBinding binding : stream.keys()) {
      Object key = values[binding.fieldIndex()];
      if (key != null && !key.equals("")) {
        ByteWriter record = new ByteWriter();
        writer.writeRecord(
            stream.id(),
            binding.entityId(),
            key.toString().getBytes(StandardCharsets.UTF_8),
            record);
        records.add(RecordCursor.openRecord(record.toByteArray()));
      }
    }
    return records;
  }

  private Features computeFeatures(CaseFile.Read read, List<RecordCursor> records) {
    ViewEntry entry =
        catalog.views().stream()
            .filter(view -> view.definition().name().equals(read.view()))
            .findAny()
            .orElseThrow(
                () ->
                    new IllegalArgumentException("the pipeline has no view '" + read.view() + "'"));
    if (read.key().isEmpty()) {
      throw new IllegalArgumentException("a read's key is empty");
    }
    ViewDefinition view = entry.definition();
    String keyText = read.key().getFirst().toString();
    String key =
        Objects.requireNonNullElse(StoredKeys.findStoredKey(catalog, view, keyText), keyText);
    KeyRead keyRead =
        new KeyRead(view.name(), key).withGroup(read.key().stream().skip(1).toArray());
    long time = InputTimes.toEpochMillis("evaluated_at", read.evaluatedAt());
    KeyFold fold = foldsByView.computeIfAbsent(view.name(), _ -> createFold(entry));
    fold.selectRows(new KeyRows());
    long offset = 0;
    for (RecordCursor record : records) {
      if (record.getEntityId() == view.entityId()
          && record.getTimeMillis() <= time
          && record.decodeKey().equals(key)) {
        offset++;
        fold.addRecord(record, offset, false, offset, time);
      }
    }
    ScanRow.Answer answer =
        fold.computeAnswers(
                key.getBytes(StandardCharsets.UTF_8),
                ReadArgumentEncoder.encode(view, keyRead, read.request()),
                new KeyFold.Point(offset + 1, time, time, false))
            .getFirst();
    if (answer.isOversized()) {
      throw new IllegalArgumentException("the row of key '" + key + "' exceeds the size limit");
    }
    return new Features(view, answer.features());
  }

  private KeyFold createFold(ViewEntry view) {
    Map<Integer, ViewProgram> programs = new HashMap<>();
    for (int groupId : view.listGroupIds()) {
      programs.put(
          groupId,
          ViewProgram.compile(
              Objects.requireNonNull(catalog.findGroup(groupId)).definition(), catalog));
    }
    return new KeyFold(catalog, List.of(view), programs, MAX_ROW_BYTES);
  }

  private static boolean areEqual(@Nullable Object expected, @Nullable Object actual) {
    if (expected instanceof List<?> expectedList && actual instanceof List<?> actualList) {
      return expectedList.size() == actualList.size()
          && IntStream.range(0, actualList.size())
              .allMatch(index -> areEqual(expectedList.get(index), actualList.get(index)));
    }
    if (expected instanceof Number number && actual instanceof Number actualNumber) {
      return (actual instanceof Double || expected instanceof Double)
          ? Double.compare(number.doubleValue(), actualNumber.doubleValue()) == 0
              || number.doubleValue() == actualNumber.doubleValue()
              || Math.abs(actualNumber.doubleValue() / number.doubleValue() - 1)
                  <= RELATIVE_TOLERANCE
          : number.toString().equals(actual.toString());
    }
    return Objects.equals(expected, actual);
  }
}
