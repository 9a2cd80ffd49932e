package io.freshpipe.cli.admin;

import io.freshpipe.cli.error.CommandException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Reads a text file with one key on each line. */
final class KeyFile {
  private static final int MAX_FILE_BYTES = 64 << 20;

  /** Spaces, invisible characters and quotes, in all of Unicode. */
  private static final String EDGE_CLASS = "[\\p{Z}\\p{Cf}\\p{Pi}\\p{Pf}\"'`]";

  private static final Pattern AMBIGUOUS_PATTERN =
      Pattern.compile("\\A" + EDGE_CLASS + "|\\p{Cc}|(" + EDGE_CLASS + "|[,;])\\z");

  /** A key, and the number of the first line that has it. */
  record Line(int number, String key) {}

  private KeyFile() {}

  /** Returns the distinct keys, in their order. It skips empty lines. */
  static List<Line> readKeys(Path file) {
    List<Line> lines = new ArrayList<>();
    Set<String> keys = new HashSet<>();
    int number = 0;
    for (String line : readText(file).lines().toList()) {
      number++;
      // Concatenated files have a byte-order mark on later lines too.
      String key = line.startsWith("\uFEFF") ? line.substring(1) : line;
      if (key.isBlank()) {
        continue;
      }
      // The erasure of a misread key would succeed, and leave the intended key's events.
      if (AMBIGUOUS_PATTERN.matcher(key).find()) {
        throw new CommandException(
            "line %d of %s is ambiguous, so nothing is erased: it starts or ends with a space, a quote or an invisible character, or has a control character or a final delimiter; remove them, or pass such a key as an argument"
                .formatted(number, file));
      }
      if (keys.add(key)) {
        lines.add(new Line(number, key));
      }
    }
    if (lines.isEmpty()) {
      throw new CommandException(file + " has no key");
    }
    return lines;
  }

  private static String readText(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      ByteBuffer bytes = ByteBuffer.wrap(input.readNBytes(MAX_FILE_BYTES + 1));
      if (bytes.limit() > MAX_FILE_BYTES) {
        throw new CommandException(file + " exceeds the limit of " + MAX_FILE_BYTES + " bytes");
      }
      // Spreadsheets and PowerShell write UTF-16 with a byte-order mark.
      boolean isUtf16 =
          bytes.limit() >= 2 && (bytes.getChar(0) == 0xFEFF || bytes.getChar(0) == 0xFFFE);
      return (isUtf16 ? StandardCharsets.UTF_16 : StandardCharsets.UTF_8)
          .newDecoder()
          .decode(bytes)
          .toString();
    } catch (CharacterCodingException e) {
      throw new CommandException(file + " is not UTF-8 or UTF-16 text", e);
    } catch (IOException e) {
      throw new CommandException("cannot read " + file + ": " + e, e);
    }
  }
}
