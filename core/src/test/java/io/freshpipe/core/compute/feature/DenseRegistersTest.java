package io.freshpipe.core.compute.feature;

import static io.freshpipe.core.compute.feature.TestView.MINUTE;
import static io.freshpipe.core.compute.feature.TestView.NOW;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.FeatureFunction;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DenseRegistersTest {
  private final ViewProgram program =
      TestView.compileView(
          List.of(TestView.createFeature(FeatureFunction.COUNT_DISTINCT, "merchant", 30 * MINUTE)),
          List.of());

  /**
   * The packed row has too few changes to be dense. The time passes a dense level's range twice.
   */
  @Test
  void decodedRowAnswersAsAPackedOneDoes() {
    SplittableRandom random = new SplittableRandom(1);
    RowWorkspace decodedWorkspace = program.createWorkspace();
    RowWorkspace packedWorkspace = program.createWorkspace();
    RowState decoded = decodeRow(decodedWorkspace, Updates.NO_BYTES, NOW);
    byte[] packed = Updates.NO_BYTES;
    long maxHeapBytes = 0;
    for (long time = NOW; time < NOW + 600 * MINUTE; time += MINUTE) {
      UpdateBatch updates = projectEvents(random, time);
      decoded.setEvictionTime(time);
      RowState unpacked = decodeRow(packedWorkspace, packed, time);
      decodedWorkspace.addUpdates(decoded, updates.getArray(), 0, updates.getByteCount());
      packedWorkspace.addUpdates(unpacked, updates.getArray(), 0, updates.getByteCount());

      long evaluatedAt = time + random.nextLong(20 * MINUTE);
      assertThat(readAnswer(decodedWorkspace, decoded, evaluatedAt))
          .isEqualTo(readAnswer(packedWorkspace, unpacked, evaluatedAt));
      packed = packedWorkspace.encodeRow(unpacked).toByteArray();
      maxHeapBytes = Math.max(maxHeapBytes, decoded.estimateHeapBytes());
    }

    assertThat(maxHeapBytes).isGreaterThan(4L * DistinctSketch.REGISTER_COUNT);
    RowState encoded =
        decodeRow(
            packedWorkspace, decodedWorkspace.encodeRow(decoded).toByteArray(), NOW + 599 * MINUTE);
    assertThat(readAnswer(packedWorkspace, encoded, NOW + 610 * MINUTE))
        .isEqualTo(
            readAnswer(
                packedWorkspace,
                decodeRow(program.createWorkspace(), packed, NOW + 599 * MINUTE),
                NOW + 610 * MINUTE));
  }

  private UpdateBatch projectEvents(SplittableRandom random, long time) {
    Projector projector = program.createProjector();
    UpdateBatch updates = new UpdateBatch();
    for (int i = 0; i < 200; i++) {
      long eventTime = time - random.nextLong(random.nextInt(10) == 0 ? 40 * MINUTE : MINUTE);
      TestEvent event = TestEvent.createLive("", eventTime, null, "m-" + random.nextInt(20_000));
      projector.projectEvent(1, Updates.NO_BYTES, 0, 0, event, i, false, updates);
    }
    return updates;
  }

  private static RowState decodeRow(RowWorkspace workspace, byte[] state, long evictionTime) {
    return workspace.decodeRow(state, 0, state.length, state.length, evictionTime, Long.MAX_VALUE);
  }

  private static List<Object> readAnswer(RowWorkspace workspace, RowState row, long time) {
    ByteWriter answer = new ByteWriter();
    workspace.writeAnswer(row, time, _ -> true, answer);
    return TestView.decodeValues(answer);
  }
}
