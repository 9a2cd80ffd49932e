package io.freshpipe.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

class HelpTest {
  static Stream<String> listCommandNames() {
    return listCommands(Main.createCommandLine())
        .map(command -> command.getCommandSpec().qualifiedName());
  }

  private static Stream<CommandLine> listCommands(CommandLine command) {
    return Stream.concat(
        Stream.of(command),
        command.getSubcommands().values().stream().flatMap(HelpTest::listCommands));
  }

  @ParameterizedTest
  @MethodSource("listCommandNames")
  void helpHasExamplesThatParse(String name) {
    CommandLine command =
        listCommands(Main.createCommandLine())
            .filter(candidate -> candidate.getCommandSpec().qualifiedName().equals(name))
            .findFirst()
            .orElseThrow();
    List<String> footer = List.of(command.getCommandSpec().usageMessage().footer());

    assertThat(footer).anyMatch(line -> line.contains(name));
    footer.stream()
        .map(String::strip)
        .filter(line -> line.matches("freshpipe [^|<>'\"\\\\#]*"))
        .forEach(
            line ->
                Main.createCommandLine()
                    .parseArgs(line.substring("freshpipe ".length()).split(" +")));
  }
}
