package io.freshpipe.cli.backfill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshpipe.client.InputMapping;
import io.freshpipe.protocol.catalog.FieldType;
import io.freshpipe.protocol.catalog.StreamSchema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Input that parses, but whose import would store wrong events. */
final class LossyInputTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"_delta_log/0.json", ".hoodie/0.commit", "metadata/v1.metadata.json"})
  void versionedTableAndItsSubdirectoriesAreRefused(String marker) throws IOException {
    Path dataDirectory = Files.createDirectories(directory.resolve("data/day=1"));
    Path file = Files.createFile(dataDirectory.resolve("part-0.parquet"));
    assertThat(Datasets.listFiles(List.of(directory))).containsExactly(file);

    Files.createDirectories(directory.resolve(marker));

    for (Path path : List.of(directory, dataDirectory)) {
      assertThatThrownBy(() -> Datasets.listFiles(List.of(path)))
          .hasMessageContaining("include deleted rows");
    }
    assertThatThrownBy(() -> Datasets.listFiles(List.of(file)))
        .hasMessageContaining("deleted rows");
  }

  @Test
  void integerKeysRejectsAFloatThatMayBeRounded() {
    StreamSchema schema =
        new StreamSchema(
            1,
            "payments",
            86_400_000,
            List.of(new StreamSchema.Field("card_id", FieldType.STRING)),
            List.of(new StreamSchema.KeyBinding(1, "card", 0)),
            "event_id",
            "event_time",
            List.of());
    InputOptions options = new InputOptions();
    options.hasIntegerKeys = true;
    InputMapping mapping = new InputMapping(schema);
    RowMapper mapper =
        new RowMapper(
            new SourceFile(
                new FileContent(directory),
                mapping,
                options,
                new DecimalMarkScan(List.of(), mapping, options),
                _ -> {}),
            true);

    assertThat(mapper.completeRow(new Object[] {"9007199254740991.0", 5L, "a"})[0])
        .isEqualTo("9007199254740991");
    assertThatThrownBy(() -> mapper.completeRow(new Object[] {"9792000000000004.0", 5L, "a"}))
        .hasMessageContaining("may have been rounded");
  }
}
