package io.freshpipe.core.compute.pipeline;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.message.EventRequestFields;
import io.freshpipe.protocol.record.RecordCursor;
import io.freshpipe.protocol.record.RecordWriter;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rules for a view's {@code group_by} and {@code request}. */
class ViewParametersTest {

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "version: 2, group_by: [code] | has different types in the streams [payments, refunds]",
        "version: 2, group_by: [fee] | (in stream refunds)",
        "version: 2, group_by: merchant | expected a list",
        "version: 2, group_by: [1, 2, 3, 4, 5, 6, 7, 8, 9] | exceed the limit of 8",
        "version: 2 | all versions of a view must have the group_by [merchant]",
        "version: 1, group_by: [merchant], request: {fee: long} | the file changes request.fee",
        "version: 2, request: {fee: long, FEE: long} | already has a request field",
        "version: 2, request: {fee: long}, derived: {x: request.fe} | request.fee"
      })
  void invalidViewIsRefused(String properties, String expectedMessage) {
    Catalog catalog = applyView(Catalog.EMPTY, "version: 1, group_by: [merchant]");

    assertThatThrownBy(() -> applyView(catalog, properties))
        .isInstanceOf(PipelineException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void parametersChangeTheHashOnlyIfPresent() {
    assertThat(
            Stream.of(
                    "",
                    ", group_by: [merchant, card]",
                    ", group_by: [card, merchant]",
                    ", request: {fee: long}",
                    ", request: {fee: double}")
                .map(
                    properties ->
                        DefinitionHashes.computeHash(
                            applyView(Catalog.EMPTY, "version: 1" + properties)
                                .views()
                                .getFirst()
                                .definition())))
        .doesNotHaveDuplicates()
        .startsWith(-1213740514562390446L);
  }

  @Test
  void eventFillsOnlyTheRequestFieldsThatTheReadOmits() {
    Catalog catalog =
        applyView(
            Catalog.EMPTY,
            "version: 1, request: {card: string, merchant: string, event_time: long, tip: long}");
    RecordWriter writer = new RecordWriter();
    writer.beginEvent(new byte[1], 5000);
    writer.addString("c");
    writer.addString("m");
    ByteWriter bytes = new ByteWriter();
    writer.writeRecord(1, 1, new byte[] {'c'}, bytes);
    RecordCursor event = new RecordCursor();
    event.reset(bytes.getArray(), 0, bytes.getSize());
    event.next();

    Map<String, Object> request =
        new EventRequestFields(catalog.findStream(1))
            .completeRequest(
                Map.of("merchant", "other"), catalog.views().getFirst().definition(), event, 5000);

    assertThat(request).isEqualTo(Map.of("card", "c", "merchant", "other", "event_time", 5000L));
  }

  private static Catalog applyView(Catalog catalog, String properties) {
    String yaml =
        """
      streams:
        payments: {retention: 1d, fields: {card: string, merchant: string, code: long, fee: long}, keys: {card: card}}
        refunds: {retention: 1d, fields: {card: string, merchant: string, code: string}, keys: {card: card}}
      views:
        pairs: {entity: card, %s, features: {
          paid: {stream: payments, function: count, window: 1h}, refunded: {stream: refunds, function: count, window: 1h}}}
      """
            .formatted(properties);
    return PipelineCompiler.apply(catalog, yaml, 0).catalog();
  }
}
