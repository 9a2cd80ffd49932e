package io.freshpipe.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyFileTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
  void skipsMarksEmptyLinesAndRepeatedKeys(String encoding) throws IOException {
    assertThat(readKeys("\uFEFFa b\r\n\r\n\uFEFFé\ra b\n \nc", Charset.forName(encoding)))
        .containsExactly(
            new KeyFile.Line(1, "a b"), new KeyFile.Line(3, "é"), new KeyFile.Line(6, "c"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        " c-1",
        "c-1 ",
        "\"c-1\"",
        "c-1,",
        "c-1\tclosed",
        "c\u0000-1",
        "'c-1'",
        "'0042",
        "“c-1”",
        "c-1\u00A0",
        "\u200Bc-1"
      })
  void refusesAnAmbiguousLine(String line) {
    assertThatThrownBy(() -> readKeys("c-0\n" + line, StandardCharsets.UTF_8))
        .hasMessageContainingAll("line 2", "ambiguous");
  }

  @Test
  void refusesAnotherEncodingAndAnEmptyFile() {
    assertThatThrownBy(() -> readKeys("é", StandardCharsets.ISO_8859_1))
        .hasMessageContaining("is not UTF-8");
    assertThatThrownBy(() -> readKeys("\n", StandardCharsets.UTF_8))
        .hasMessageContaining("has no key");
  }

  private List<KeyFile.Line> readKeys(String text, Charset encoding) throws IOException {
    return KeyFile.readKeys(Files.writeString(directory.resolve("keys.txt"), text, encoding));
  }
}
