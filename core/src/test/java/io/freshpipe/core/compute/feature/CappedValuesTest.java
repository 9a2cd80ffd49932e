package io.freshpipe.core.compute.feature;

import static io.freshpipe.core.compute.feature.TestView.MINUTE;
import static io.freshpipe.core.compute.feature.TestView.NOW;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.FeatureFunction;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.ViewDefinition.Feature;
import io.freshpipe.protocol.record.ValueTag;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A stored row with a capped value, false, and a backfill row, true, with a lower event time. */
final class CappedValuesTest {
  private final ViewProgram program =
      TestView.compileView(
          List.of(new Feature("last", 1, FeatureFunction.LAST, "approved", null, MINUTE, 1000, 0)),
          List.of());
  private final RowWorkspace workspace = program.createRewriteWorkspace();

  @Test
  void encodingKeepsTheDisplacedLiveRank() {
    RowState row = decodeRow(encodeRowWithoutRank());
    assertThat(readTag(row)).isEqualTo(ValueTag.FALSE);
    ((CappedValues) row.openSection(1))
        .recordDisplacedLiveRank(Updates.computeRank(NOW + 400, false));

    assertThat(readTag(decodeRow(workspace.encodeRow(row).toByteArray()))).isEqualTo(ValueTag.TRUE);
  }

  @Test
  void addedKeyKeepsTheDisplacedLiveRankWithoutAValue() {
    ViewProgram added = TestView.compileViewOfAddedKey(program.getDefinition().features());
    RowWorkspace addedWorkspace = added.createRewriteWorkspace();
    ByteWriter capped = new ByteWriter();
    capped.writeVarLong(0);
    capped.writeVarLong(Updates.computeRank(NOW + 400, false));
    ByteWriter writer = new ByteWriter();
    writer.writeBytes(new byte[0]);
    writer.writeBytes(capped.toByteArray());
    byte[] bytes = writer.toByteArray();

    RowState row = addedWorkspace.decodeRow(bytes, 0, bytes.length, bytes.length, NOW, 1L << 30);
    row.decodeAllSections();

    assertThat(addedWorkspace.encodeRow(row).toByteArray()).isEqualTo(bytes);
    row.setEvictionTime(NOW + 2 * MINUTE);
    row.removeExpired(new SectionScratch());
    assertThat(addedWorkspace.encodeRow(row).toByteArray()).isEmpty();
  }

  private static byte[] encodeRowWithoutRank() {
    ByteWriter main = new ByteWriter();
    main.writeVarLong(Updates.computeRank(NOW + 410, true));
    ValueCodec.writeBits(FieldType.BOOLEAN, 1, main);
    ByteWriter capped = new ByteWriter();
    capped.writeVarLong(Updates.computeRank(NOW + 100, false));
    capped.writeVarLong(2900);
    capped.writeBytes(new byte[] {ValueTag.FALSE});
    ByteWriter row = new ByteWriter();
    row.writeBytes(main.toByteArray());
    row.writeBytes(capped.toByteArray());
    return row.toByteArray();
  }

  private RowState decodeRow(byte[] bytes) {
    return workspace.decodeRow(bytes, 0, bytes.length, bytes.length, NOW, 1L << 30);
  }

  private int readTag(RowState row) {
    ByteWriter output = new ByteWriter();
    workspace.writeAnswer(row, NOW + 4000, _ -> true, output);
    return output.getArray()[0];
  }
}
