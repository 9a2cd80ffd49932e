package io.freshpipe.cli.export;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.client.HistoryScan;
import io.freshpipe.protocol.scan.ScanRow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PageFileTest {
  @TempDir Path directory;

  @Test
  void scanContinuesBeforeTheFirstDamagedEntry() throws IOException {
    Path path = directory.resolve("pages");
    try (PageFile file = new PageFile(path)) {
      for (int number = 1; number <= 3; number++) {
        appendPage(file, number);
      }
    }
    byte[] intact = Files.readAllBytes(path);
    for (int position = intact.length / 3; position < 2 * intact.length / 3; position++) {
      byte[] flipped = intact.clone();
      flipped[position] ^= 1;
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(intact, position))) {
        Files.write(path, damaged);
        try (PageFile file = new PageFile(path)) {
          assertThat(file.getLastPage("scan").position()).containsExactly(1);
          assertThat(file.getLastPage("other").position()).isEmpty();
          appendPage(file, 4);
        }
        try (PageFile file = new PageFile(path)) {
          assertThat(readOffsets(file)).containsExactly(1L, 4L);
          assertThat(file.getRowCount()).isEqualTo(2);
        }
      }
    }
  }

  @Test
  void cursorSkipsEntriesOutsideTheSelectedCells() throws IOException {
    try (PageFile file = new PageFile(directory.resolve("pages"))) {
      byte[] record = new byte[3 << PageFile.CELL_BITS];
      for (int offset = 0; offset < 6; offset++) {
        file.appendPage(
            "scan",
            new HistoryScan.Page(new byte[0], new byte[0], false),
            List.of(new ScanRow(record, offset, 0, List.of())));
      }
      BitSet cells = new BitSet();
      PageFile.Cursor cursor = file.new Cursor();
      for (PageFile.Entry entry; (entry = cursor.readEntry()) != null; ) {
        long offset = entry.decodeRows().getFirst().offset();
        cells.set((int) (entry.firstRowId() >> PageFile.CELL_BITS), offset == 0 || offset == 4);
      }

      file.selectCells(cells);

      // Entry 3 ends in the first cell of entry 4.
      assertThat(readOffsets(file)).containsExactly(0L, 3L, 4L);
    }
  }

  private static void appendPage(PageFile file, int number) throws IOException {
    file.appendPage(
        "scan",
        new HistoryScan.Page(new byte[0], new byte[] {(byte) number}, false),
        List.of(new ScanRow(new byte[0], number, 0, List.of())));
  }

  private static List<Long> readOffsets(PageFile file) throws IOException {
    List<Long> offsets = new ArrayList<>();
    PageFile.Cursor cursor = file.new Cursor();
    for (PageFile.Entry entry; (entry = cursor.readEntry()) != null; ) {
      entry.decodeRows().forEach(row -> offsets.add(row.offset()));
    }
    return offsets;
  }
}
