package io.freshpipe.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import io.freshpipe.core.metadata.cluster.AdminResult.Status;
import io.freshpipe.core.metadata.cluster.ClusterMetadata;
import io.freshpipe.core.metadata.cluster.MetadataDelta;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.CatalogCodec;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import io.freshpipe.protocol.catalog.ViewState;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What apply, promote and drop may do to versions and streams. */
final class VersionRulesTest {
  private static final String STREAM =
      "{retention: 30d, fields: {id: string, amount: long}, keys: {card: id}}";
  private static final String TOTAL =
      "total: {stream: payments, function: sum, value: amount, window: 1h}";
  private static final String LAST_AMOUNT =
      "amount: {stream: payments, function: last, value: amount}";

  private ClusterMetadata metadata = TestNodes.createMetadata(4, 3, 2, 2);

  private long timeMillis = Duration.ofDays(40).toMillis();

  @BeforeEach
  void applyFirstVersion() {
    runCommand(
        new AdminCommand.Apply(
            "streams: {refunds: %s, payments: %s}".formatted(STREAM, STREAM), 0));
    // The streams' age is unknown, so any horizon may have expired events.
    Catalog catalog = metadata.catalog();
    setCatalog(
        catalog.withStreams(
            catalog.streams().stream().map(stream -> stream.withMinAcceptedTime(0)).toList()));
    applyVersion(1, TOTAL + ", " + LAST_AMOUNT);
  }

  @Test
  void droppedVersionNumberKeepsItsDefinition() {
    runCommand(new AdminCommand.DropView("cards"));
    assertThat(metadata.catalog().views()).isEmpty();
    assertThat(metadata.catalog().groups()).isEmpty();

    assertThat(applyVersion(1, TOTAL).message())
        .contains("version 1 was dropped with another definition", "use 'version: 2'");
    assertThat(applyVersion(1, LAST_AMOUNT + ", " + TOTAL).status()).isEqualTo(Status.OK);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      total:           | spend:               | it removes total
      sum              | avg                  | it changes total from long to double
      sum              | last_n, n: 2         | it changes total from long to a list of long
      payments         | refunds              | it reads total from stream refunds
      value: amount}   | value: event_time}   | its amount lacks the values from before 1970-01-13T00:00:00Z
      """)
  void breakingPromotionRequiresForce(String original, String replacement, String expectedReason) {
    raiseHorizon(5000);
    raiseHorizon(Duration.ofDays(2).toMillis());
    timeMillis += Duration.ofDays(2).toMillis();
    applyVersion(2, (TOTAL + ", " + LAST_AMOUNT).replace(original, replacement));

    AdminResult refusal = runCommand(new AdminCommand.Promote("cards", 2));
    assertThat(refusal.status()).isEqualTo(Status.CONFLICT);
    assertThat(refusal.message()).contains(expectedReason, "--force");
    assertThat(findVersion(Catalog.ACTIVE_VERSION).version()).isEqualTo(1);

    runCommand(new AdminCommand.Promote("cards", 2, true));
    assertThat(findVersion(Catalog.ACTIVE_VERSION).version()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      value: amount, | value: fee,                    | 59    | total
      value: amount, | value: amount + fee,           | 59    | total
      value: amount, | value: amount, where: fee > 0, | 59    | total
      value: amount} | value: fee}                    | 99999 | amount
      value: amount, | value: fee,                    | 70    |
      """)
  void moveToANewerFieldRequiresForceUntilItFillsTheWindow(
      String original, String replacement, int elapsedMinutes, String expectedFeature) {
    addFeeField();
    applyVersion(2, (TOTAL + ", " + LAST_AMOUNT).replace(original, replacement));
    timeMillis += Duration.ofMinutes(elapsedMinutes).toMillis();

    AdminResult result = runCommand(new AdminCommand.Promote("cards", 2));

    assertThat(result.message())
        .contains(
            expectedFeature == null
                ? "is active"
                : "its %s reads field fee, which events from before 1970-02-10T00:00:00Z lack"
                    .formatted(expectedFeature));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      "coalesce(fee, amount)"          | fee                              | CONFLICT
      "least(fee, amount)"             | "coalesce(fee, 0)"               | CONFLICT
      "if(fee > 0, fee, amount)"       | fee                              | CONFLICT
      amount, where: fee IS NULL       | amount, where: fee = 0           | CONFLICT
      amount, where: fee > 0 OR id > '' | fee                             | CONFLICT
      amount + fee                     | fee                              | OK
      fee::INT                         | fee                              | OK
      CASE WHEN fee > 0 THEN 1 END     | fee                              | OK
      amount, where: fee IS NOT NULL AND amount > 0 | fee                 | OK
      "coalesce(fee, amount)"          | "coalesce(fee, amount)", resolution: 1s | OK
      """)
  void historyDependsOnWhetherTheActiveFeatureNeedsTheNewerField(
      String active, String promoted, Status expected) {
    addFeeField();
    applyVersion(2, TOTAL.replace("amount", active));
    assertThat(runCommand(new AdminCommand.Promote("cards", 2, true)).status())
        .isEqualTo(Status.OK);
    applyVersion(3, TOTAL.replace("amount", promoted));

    assertThat(runCommand(new AdminCommand.Promote("cards", 3)).status()).isEqualTo(expected);
  }

  @Test
  void derivedFeatureThatLosesItsOlderInputRequiresForce() {
    addFeeField();
    String features =
        "old_"
            + TOTAL
            + ", new_"
            + TOTAL.replace("amount", "fee")
            + "}, derived: {total: new_total";
    applyVersion(2, features + " + old_total");
    runCommand(new AdminCommand.Promote("cards", 2, true));
    applyVersion(3, features + " - old_total");
    applyVersion(4, features);

    assertThat(runCommand(new AdminCommand.Promote("cards", 3)).status()).isEqualTo(Status.OK);
    assertThat(runCommand(new AdminCommand.Promote("cards", 4)).message())
        .contains("its total reads field fee");
  }

  @ParameterizedTest
  @CsvSource({"long, 1h, OK", "long, 2h, BAD_REQUEST", "double, 1h, BAD_REQUEST"})
  void droppedVersionNumberKeepsItsDefinitionOnARecreatedStream(
      String amountType, String window, Status expected) {
    runCommand(new AdminCommand.DropView("cards"));
    assertThat(runCommand(new AdminCommand.DropStream("payments")).status()).isEqualTo(Status.OK);
    runCommand(
        new AdminCommand.Apply(
            "streams: {payments: %s}".formatted(STREAM.replace("long", amountType)), 0));

    AdminResult result = applyVersion(1, TOTAL.replace("1h", window) + ", " + LAST_AMOUNT);

    assertThat(result.status()).isEqualTo(expected);
    assertThat(result.message()).contains(expected == Status.OK ? "applied" : "another definition");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "keys: {card: id, device: other} | OK",
        "keys: {card: other} | BAD_REQUEST",
        "keys: {card: id}, event_time_field: created | BAD_REQUEST",
        "keys: {card: id}, event_id_field: other | BAD_REQUEST"
      })
  void droppedVersionNumberKeepsTheRolesOfItsFields(String settings, Status expected) {
    String pipeline =
        "streams: {fees: {retention: 1d, fields: {id: string, other: string}, %s}}\n"
            + "views: {fees: {version: 1, entity: card, features: {n: {stream: fees, function: count, window: 1h}}}}";
    runCommand(new AdminCommand.Apply(pipeline.formatted("keys: {card: id}"), 0));
    runCommand(new AdminCommand.DropView("fees"));
    assertThat(runCommand(new AdminCommand.DropStream("fees")).status()).isEqualTo(Status.OK);

    AdminResult result = runCommand(new AdminCommand.Apply(pipeline.formatted(settings), 0));

    assertThat(result.status()).isEqualTo(expected);
    assertThat(result.message()).contains(expected == Status.OK ? "applied" : "another definition");
  }

  @ParameterizedTest
  @CsvSource({"month_fees + hour + doubled_fees, CONFLICT", "week + hour + hour_fees, OK"})
  void inputWithAnotherWindowDoesNotHideAReplacedInput(String promoted, Status expected) {
    addFeeField();
    String features =
        "month: {stream: payments, function: sum, value: amount, window: 30d}, "
            + "week: {stream: payments, function: sum, value: amount, window: 7d}, "
            + "hour: {stream: payments, function: sum, value: amount, window: 1h}, "
            + "month_fees: {stream: payments, function: sum, value: fee + 1, window: 30d}, "
            + "hour_fees: {stream: payments, function: sum, value: fee, window: 1h}, "
            + "doubled_fees: {stream: payments, function: sum, value: fee * 2, window: 1h}"
            + "}, derived: {total: ";
    applyVersion(2, features + "month + hour + hour_fees");
    assertThat(runCommand(new AdminCommand.Promote("cards", 2, true)).status())
        .isEqualTo(Status.OK);
    applyVersion(3, features + promoted);

    assertThat(runCommand(new AdminCommand.Promote("cards", 3)).status()).isEqualTo(expected);
  }

  @Test
  void newWindowStartsAtTheHorizon() {
    raiseHorizon(5000);
    applyVersion(2, TOTAL.replace("1h", "30d"));

    assertThat(findVersion(2).features()).extracting(Feature::minEventTime).containsExactly(5000L);
  }

  @Test
  void moveToAnOlderFieldRequiresNoForce() {
    addFeeField();
    applyVersion(2, (TOTAL + ", " + LAST_AMOUNT).replace("value: amount", "value: fee"));
    runCommand(new AdminCommand.Promote("cards", 2, true));

    assertThat(runCommand(new AdminCommand.Promote("cards", 1)).status()).isEqualTo(Status.OK);
  }

  @Test
  void derivedFeatureThatMovesToANewerFieldRequiresForce() {
    addFeeField();
    String fees = "fees: {stream: payments, function: sum, value: fee, window: 1h}";
    applyVersion(2, fees + ", " + LAST_AMOUNT + "}, derived: {cents: fees * 100, total: cents + 1");

    assertThat(runCommand(new AdminCommand.Promote("cards", 2)).message())
        .contains("its total reads field fee");
  }

  @Test
  void compatiblePromotionRequiresNoForce() {
    raiseHorizon(5000);
    applyVersion(
        2,
        TOTAL.replace("1h", "2h")
            + ", "
            + LAST_AMOUNT.replace("}", ", nulls: keep}")
            + ", new_"
            + TOTAL);

    assertThat(runCommand(new AdminCommand.Promote("cards", 2)).status()).isEqualTo(Status.OK);
  }

  @Test
  void newFeatureStartsAtTheRetentionUnlessItsValuesAreRetained() {
    raiseHorizon(5000);
    long firstTime = timeMillis - Duration.ofDays(30).toMillis();
    timeMillis += 7;
    applyVersion(
        2,
        "same: {stream: payments, function: last, value: (AMOUNT)}, "
            + "cleared: {stream: payments, function: last, value: amount, nulls: keep}, "
            + "seen: {stream: payments, function: last, value: event_time}");

    assertThat(findVersion(2).features())
        .extracting(Feature::minEventTime)
        .containsExactly(firstTime, firstTime + 7, firstTime + 7);
    assertThat(findVersion(2).features())
        .extracting(Feature::windowMillis)
        .containsOnly(ViewDefinition.UNBOUNDED_WINDOW);
  }

  @Test
  void releasedLastEventTimeCanBeAppliedAgain() {
    applyVersion(2, "seen: {stream: payments, function: last, value: event_time, window: 30d}");

    assertThat(
            applyVersion(2, "seen: {stream: payments, function: last, value: event_time}")
                .message())
        .contains("changes nothing");
  }

  @Test
  void unusedStreamCanBeDroppedAndDefinedAgain() {
    assertThat(runCommand(new AdminCommand.DropStream("payments")).message())
        .contains("is used by cards version 1");
    for (int expectedId : new int[] {3, 4}) {
      runCommand(new AdminCommand.DropStream("refunds"));
      runCommand(
          new AdminCommand.Apply(
              "streams: {refunds: %s}".formatted(STREAM.replace("long", "double")), 0));
      assertThat(metadata.catalog().findStream("refunds").id()).isEqualTo(expectedId);
    }

    ByteWriter encoded = new ByteWriter();
    CatalogCodec.write(metadata.catalog(), encoded);
    Catalog clientCatalog = CatalogCodec.read(new ByteReader(encoded.toByteArray()));
    assertThat(clientCatalog.findStream(2).name()).isEqualTo("payments");
    assertThat(clientCatalog.findStream(3)).isNull();
    // Released clients index the list by id.
    assertThat(encoded.toByteArray()[1]).isEqualTo((byte) 4);
  }

  @Test
  void dryRunReportsChangesWithoutMakingThem() {
    AdminResult result =
        runCommand(new AdminCommand.Apply("streams: {fees: " + STREAM + "}", 0, false, true));

    assertThat(result.changes()).containsExactly("added stream fees");
    assertThat(metadata.catalog().findStream("fees")).isNull();
  }

  private void addFeeField() {
    runCommand(
        new AdminCommand.Apply("streams: {payments: {fields: {amount: long, fee: long}}}", 0));
  }

  private ViewDefinition findVersion(int version) {
    return metadata.catalog().findView("cards", version).definition();
  }

  private void raiseHorizon(long horizon) {
    Catalog catalog = metadata.catalog();
    setCatalog(
        catalog.withStreams(
            catalog.streams().stream()
                .map(stream -> stream.withRetentionHorizon(horizon))
                .toList()));
  }

  /** Applies a version, and makes it {@code READY}. */
  private AdminResult applyVersion(int version, String features) {
    String yaml =
        "views: {cards: {version: %d, entity: card, features: {%s}}}".formatted(version, features);
    AdminResult result = runCommand(new AdminCommand.Apply(yaml, 0));
    Catalog catalog = metadata.catalog();
    setCatalog(
        catalog.withViews(
            catalog.views().stream().map(view -> view.withState(ViewState.READY, null)).toList()));
    return result;
  }

  private AdminResult runCommand(AdminCommand command) {
    CommandEffect effect = CommandEffect.evaluateCommand(command, metadata, timeMillis);
    setCatalog(effect.catalog());
    return effect.result();
  }

  private void setCatalog(Catalog catalog) {
    metadata =
        MetadataDelta.createCatalogDelta(
                metadata, Objects.requireNonNullElse(catalog, metadata.catalog()), Map.of())
            .applyTo(metadata);
  }
}
