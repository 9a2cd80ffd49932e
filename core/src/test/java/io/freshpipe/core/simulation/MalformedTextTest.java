package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Text that an encoder or compiler cannot take fails its command, and halts no node. */
class MalformedTextTest {
  private static final String PIPELINE =
      """
      streams:
        payments: {retention: 35d, fields: {card: string, note: string}, keys: {card: card}}
      views:
        card:
          version: 1
          entity: card
          features:
            gift_count: {stream: payments, function: count, window: 1h, where: "%s"}
      """;

  @AutoClose private final DirectedCluster directed = new DirectedCluster(3, 1);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "length(note) (+) (+) = 1",
        "length(note) (+) = 1",
        "note LIKE '%a birthday gift! 🎁%",
        "note = '\\UFFFFFFFF'",
        "note = '\\ud83d'"
      })
  void invalidExpressionIsRefusedWithItsLine(String expression) {
    AdminResult result =
        directed.runCommand(1, new AdminCommand.Apply(PIPELINE.formatted(expression), 0));

    assertThat(result.status()).isEqualTo(AdminResult.Status.BAD_REQUEST);
    assertThat(result.message()).startsWith("line 8").doesNotContain("?");
  }

  @Test
  void escapedSurrogatePairIsAccepted() {
    directed.applyPipeline(1, PIPELINE.formatted("note = '\\ud83c\\udf81'"));

    assertThat(directed.cluster.getNewestMetadata().catalog().toString()).contains("note = '🎁'");
  }

  @Test
  void unpairedSurrogateInAMessageIsReplaced() {
    AdminResult result = directed.runCommand(1, new AdminCommand.Drop("a\ud83d", 1));

    assertThat(result.message()).isEqualTo("view a? version 1 does not exist");
  }

  @Test
  void randomlyEditedFilesGetTheCompilersOwnErrors() {
    List<String> fragments =
        List.of(
            "🎁",
            "\\U",
            "\\u",
            "\\x",
            "\\",
            "FFFFFFFF",
            "'",
            "\"",
            "(",
            ")",
            "{",
            "[",
            "&a ",
            "*a",
            "\0",
            "\t",
            "\n",
            "? ",
            ": ",
            "|",
            "%YAML ",
            "99999999999999999999",
            "-",
            "CASE ",
            "::",
            ",");
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < Integer.getInteger("round.count", 1000); round++) {
      StringBuilder file = new StringBuilder(PIPELINE.formatted("length(note || 'a') IN (1, 2)"));
      for (int editCount = random.nextInt(1, 4); editCount > 0; editCount--) {
        int start = random.nextBoolean() ? 0 : file.length() - 35;
        file.insert(
            random.nextInt(start, file.length()), fragments.get(random.nextInt(fragments.size())));
      }

      AdminResult result = directed.runCommand(1, new AdminCommand.Apply(file.toString(), 0));

      assertThat(result.message()).as("%s", file).doesNotContain("the compiler failed");
    }
  }
}
