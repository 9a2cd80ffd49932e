package io.freshpipe.cli.backfill;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RowErrorLogTest {
  @Test
  void reportsColumnFaultOnceAndOtherErrorsByLine() {
    List<String> lines = new ArrayList<>();
    RowErrorLog log = new RowErrorLog(lines::add);
    for (int line = 1; line <= 100; line++) {
      String field = line == 7 || line == 9 ? "amount2" : "amount1";
      log.addError(line, field + " is 'x" + line + "', which is not a number");
    }
    log.printErrors(100);

    assertThat(lines)
        .containsExactly(
            "line 1: amount1 is 'x1', which is not a number (98 rows have this fault: lines 1-6, 8, 10-100)",
            "line 7: amount2 is 'x7', which is not a number",
            "line 9: amount2 is 'x9', which is not a number");
  }
}
