package io.freshpipe.core.compute.feature;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.catalog.FeatureFunction;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RunAdderTest {
  @Test
  void sumsRunsOfEveryMagnitudeExactly() {
    SplittableRandom random = new SplittableRandom(9);
    ViewProgram program =
        TestView.compileView(
            List.of(TestView.createFeature(FeatureFunction.STDDEV, "amount", TestView.HOUR)),
            List.of());
    Updates updates = new Updates(program.streams[0], 100);
    SectionScratch scratch = new SectionScratch();
    for (int shift = 0; shift < Long.SIZE; shift++) {
      RowState byRun = createEmptyRow(program);
      RowState byUpdate = createEmptyRow(program);
      for (int i = 0; i < 100; i++) {
        updates.ranks[i] = Updates.computeRank(TestView.NOW - i * 5000L, false);
        updates.presence[0][i] = (byte) Math.min(1, random.nextInt(5));
        updates.values[0][i] = random.nextLong() >> shift;
        byUpdate.addUpdates(updates, i, i + 1, scratch);
      }

      byRun.addUpdates(updates, 0, 100, scratch);

      RowWorkspace workspace = program.acquireWorkspace();
      assertThat(workspace.encodeRow(byRun).toByteArray())
          .isEqualTo(workspace.encodeRow(byUpdate).toByteArray());
    }
  }

  private static RowState createEmptyRow(ViewProgram program) {
    RowState row = new RowState(program, program.sections);
    row.load(new byte[0], 0, 0, TestView.NOW, 1L << 30);
    return row;
  }
}
