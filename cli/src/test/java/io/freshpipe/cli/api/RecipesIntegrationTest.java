package io.freshpipe.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands of docs/recipes.md, and checks the output that its comments show. */
class RecipesIntegrationTest {
  private static final Pattern CURL = Pattern.compile("curl \\$FRESHPIPE_URL(\\S+) -d '(.*)'");

  @AutoClose private ClusterFixture fixture;

  @Test
  void pageWorksAsWritten(@TempDir Path directory) throws Exception {
    fixture = new ClusterFixture(directory, "");
    fixture.startNodes();
    String page = Files.readString(Path.of("../docs/recipes.md"));
    String file = fixture.writeFile("recipes.yaml", listBlocks(page, "yaml").getFirst());
    String output = "";
    int checkCount = 0;

    for (String line : String.join("", listBlocks(page, "sh")).lines().toList()) {
      Matcher curl =
          CURL.matcher(line.replace("'$(date +%s000)'", System.currentTimeMillis() / 1000 + "000"));
      if (curl.matches()) {
        output = fixture.callRoute(1, "POST", curl.group(1), curl.group(2)).json().toString();
        assertThat(output).as(line).containsAnyOf("ACCEPTED", "FRESH");
      } else if (line.startsWith("# ")) {
        assertThat(output).contains(line.substring(2));
        checkCount++;
      } else {
        assertThat(line).startsWith("freshpipe ");
        fixture.runSuccessfully(
            line.substring("freshpipe ".length()).replace("recipes.yaml", file).split(" "));
      }
    }

    assertThat(checkCount).isEqualTo(4);
  }

  private static List<String> listBlocks(String page, String language) {
    return Pattern.compile("(?s)```" + language + "\n(.*?)```")
        .matcher(page)
        .results()
        .map(match -> match.group(1))
        .toList();
  }
}
