package io.freshpipe.cli.backfill;

import io.freshpipe.client.InputMapping;
import java.nio.file.Path;
import java.util.function.Consumer;

/** One file of an import, and what is needed to read it. {@code warningSink} is thread-safe. */
record SourceFile(
    FileContent content,
    InputMapping mapping,
    InputOptions options,
    DecimalMarkScan decimalMarks,
    Consumer<String> warningSink) {
  Path path() {
    return content.getPath();
  }

  SourceFile copyForExport() {
    return new SourceFile(content, mapping, options.copyForExport(), decimalMarks, warningSink);
  }
}
