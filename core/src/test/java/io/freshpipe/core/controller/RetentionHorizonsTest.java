package io.freshpipe.core.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.compute.pipeline.ApplyOptions;
import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.StreamSchema;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RetentionHorizonsTest {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final long HOUR_MILLIS = 3_600_000;

  private final RetentionHorizons horizons = new RetentionHorizons();
  private Catalog catalog =
      PipelineCompiler.apply(
              Catalog.EMPTY,
              """
              streams: {payments: {retention: 30h, fields: {card: string}, keys: {card: card}}}
              views:
                activity:
                  version: 1
                  entity: card
                  features: {total: {stream: payments, function: count, window: 30h, resolution: 5h}}
              """,
              0)
          .catalog();

  @Test
  void horizonPrecedesTheOldestBucketOfEveryWindow() {
    assertThat(raiseHorizon(0, 0)).isZero();
    assertThat(raiseHorizon(START_MILLIS, 0)).isEqualTo(START_MILLIS - 35 * HOUR_MILLIS - 1000);
  }

  @Test
  void horizonRisesInStepsAndNeverFalls() {
    long firstHorizon = raiseHorizon(START_MILLIS, 0);
    assertThat(raiseHorizon(START_MILLIS + 60_000, 60_000)).isEqualTo(firstHorizon);
    assertThat(raiseHorizon(START_MILLIS + HOUR_MILLIS, HOUR_MILLIS))
        .isEqualTo(firstHorizon + HOUR_MILLIS);
    assertThat(raiseHorizon(START_MILLIS, 2 * HOUR_MILLIS)).isEqualTo(firstHorizon + HOUR_MILLIS);
  }

  @Test
  void horizonFollowsAClockJumpSlowly() {
    long firstHorizon = raiseHorizon(START_MILLIS, 0);
    assertThat(raiseHorizon(START_MILLIS + 1000 * HOUR_MILLIS, 60_000))
        .isEqualTo(firstHorizon + 600_000);
  }

  @Test
  void firstHorizonFromClocksThatWereAheadFallsOnceTheyAreCorrected() {
    long wrongHorizon = raiseHorizon(START_MILLIS + 1000 * HOUR_MILLIS, 0);

    assertThat(raiseHorizon(START_MILLIS, 2000)).isEqualTo(wrongHorizon);
    assertThat(raiseHorizon(START_MILLIS + 2000, 4000))
        .isEqualTo(START_MILLIS - 35 * HOUR_MILLIS + 1000);
  }

  @Test
  void featureAppliedUnderAWrongHorizonTakesEventsOnceClocksAreCorrected() {
    raiseHorizon(START_MILLIS + 1000 * HOUR_MILLIS, 0);
    String yaml =
        "views: {recent: {version: 1, entity: card, features: {total: {stream: payments, function: count, window: 1h}}}}";
    catalog = PipelineCompiler.apply(catalog, yaml, 0).catalog();
    raiseHorizon(START_MILLIS, 2000);
    raiseHorizon(START_MILLIS, 4000);

    assertThat(catalog.findView("recent", 1).definition().features().getFirst().minEventTime())
        .isLessThan(START_MILLIS);
  }

  @Test
  void horizonWaitsForTheRekeyOfAWindowlessFeature() {
    long firstHorizon = raiseHorizon(START_MILLIS, 0);
    String yaml =
        """
        streams: {payments: {fields: {ip: string}, keys: {ip: ip}}}
        views: {ips: {version: 1, entity: ip, features: {card: {stream: payments, function: last, value: card}}}}
        """;
    catalog =
        PipelineCompiler.apply(catalog, yaml, new ApplyOptions(0, false, START_MILLIS)).catalog();

    assertThat(raiseHorizon(START_MILLIS + HOUR_MILLIS, HOUR_MILLIS)).isEqualTo(firstHorizon);
    StreamSchema stream = catalog.requireStream("payments");
    List<StreamSchema.KeyBinding> keys =
        List.of(
            stream.keys().getFirst(), stream.keys().getLast().withRekeyState(START_MILLIS, null));
    catalog = catalog.withStreams(List.of(stream.withKeys(keys)));
    assertThat(raiseHorizon(START_MILLIS + 2 * HOUR_MILLIS, 2 * HOUR_MILLIS))
        .isEqualTo(firstHorizon + 2 * HOUR_MILLIS);
  }

  private long raiseHorizon(long timeMillis, long monotonicMillis) {
    Catalog raised =
        horizons.raiseHorizons(catalog, timeMillis, TimeUnit.MILLISECONDS.toNanos(monotonicMillis));
    catalog = raised == null ? catalog : raised;
    return catalog.findStream(1).retentionHorizon();
  }
}
