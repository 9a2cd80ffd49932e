package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.FeatureLevels;
import io.freshpipe.core.operations.rekey.RekeyWorker;
import io.freshpipe.protocol.catalog.RekeyProgress;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.protocol.scan.RekeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** A cluster whose nodes rekey, with a stream that can gain the key {@code ip}. */
final class RekeyFixture implements AutoCloseable {
  static final String STREAM = "payments";
  static final int IP_ENTITY_ID = 3;
  static final String NEW_KEY =
      """
      streams: {payments: {keys: {ip: ip}}}
      views:
        ips:
          version: 1
          entity: ip
          features:
            count: {stream: payments, function: count, window: 1d}
            total: {stream: payments, function: sum, value: amount, window: 1d}
            amounts: {stream: payments, function: last_n, n: 1000, value: amount, window: 1d}
      """;

  final DirectedCluster test;
  final SimulatedCluster cluster;
  final Timeline timeline;
  final SimulatedRekeyWorkers workers;
  final List<RekeyRange> startedRanges = new ArrayList<>();
  boolean areLastCopiesStalled;
  long stallNanos = 3 * Timeline.SECOND;

  RekeyFixture(DirectedCluster test, long rangeOffsets) {
    this.test = test;
    cluster = test.cluster;
    timeline = test.timeline;
    test.applyPipeline(
        1,
        """
        streams:
          payments:
            retention: 35d
            fields: {amount: long, card: string, device: string, ip: string}
            keys: {card: card, device: device}
        """);
    workers = new SimulatedRekeyWorkers(cluster, rangeOffsets, this::wrapCopier);
    workers.startWorkers();
  }

  /** Returns a fixture at feature level 4, where a rekey holds writes for its last copies. */
  static RekeyFixture createWithHold() {
    return new RekeyFixture(
        new DirectedCluster(
            SimulatedCluster.createAtFeatureLevel(
                new SplittableRandom(1),
                SimulatedCluster.Shape.SINGLE_PARTITION,
                FeatureLevels.FOURTH)),
        10);
  }

  StreamSchema.KeyBinding findKey() {
    return cluster.getNewestMetadata().catalog().findStream(STREAM).findKey(IP_ENTITY_ID);
  }

  boolean isInPhase(RekeyProgress.Phase phase) {
    RekeyProgress progress = findKey().progress();
    return progress != null && progress.phase() == phase;
  }

  boolean isCopyingLastEvents() {
    return isInPhase(RekeyProgress.Phase.COMPLETING) || isInPhase(RekeyProgress.Phase.FINISHING);
  }

  void waitUntilPhase(RekeyProgress.Phase phase) {
    assertThat(
            timeline.runUntil(
                () -> findKey() != null && isInPhase(phase),
                150 * Timeline.SECOND,
                Timeline.MILLISECOND))
        .as("the rekey reaches %s", phase)
        .isTrue();
  }

  boolean isViewReady() {
    ViewEntry view = cluster.getNewestMetadata().catalog().findView("ips", 1);
    return view != null && view.state() == ViewState.READY;
  }

  @Override
  public void close() {
    test.close();
  }

  private RekeyWorker.Copier wrapCopier(RekeyWorker.Copier copier) {
    return (range, callback) -> {
      startedRanges.add(range);
      if (areLastCopiesStalled && isCopyingLastEvents()) {
        timeline.schedule(stallNanos, () -> copier.copyRange(range, callback));
      } else {
        copier.copyRange(range, callback);
      }
    };
  }
}
