package io.freshpipe.cli.pipelinetest;

import io.freshpipe.cli.admin.TextFormats;
import io.freshpipe.cli.error.CommandException;
import io.freshpipe.core.compute.pipeline.EvaluationRulesPlanner;
import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.protocol.catalog.Catalog;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Checks a pipeline file against expected features, with no cluster. */
@Command(
    name = "test",
    description =
        "Checks the features that a pipeline gives for some events and times, with no cluster. Exits 1 if any differs.",
    footer = {
      "%nA file of cases:",
      "  cases:",
      "    - name: a payment counts for a day",
      "      events:",
      "        payments: [{event_time: '2027-01-05T10:00:00Z', card_id: c-17, amount_minor: 1250}]",
      "      reads:",
      "        - {view: card_activity, key: c-17, evaluated_at: '2027-01-06T09:00:00Z', expected: {spend_24h: 1250}}",
      "%nExample:",
      "  freshpipe test pipeline.yaml cases.yaml"
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class TestCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(
      index = "0",
      paramLabel = "PIPELINE",
      description = "A pipeline file with the views and their streams.")
  private Path pipelineFile;

  @Parameters(index = "1", paramLabel = "CASES", description = "A YAML file of cases.")
  private Path caseFile;

  @Override
  public Integer call() throws IOException {
    CaseRunner runner =
        new CaseRunner(
            EvaluationRulesPlanner.updateRules(
                PipelineCompiler.apply(Catalog.EMPTY, Files.readString(pipelineFile), 0).catalog(),
                Catalog.EMPTY.nextViewId()));
    List<CaseFile.Case> cases = CaseFile.readFile(caseFile).cases();
    if (cases.isEmpty()) {
      throw new CommandException(caseFile + " has no case");
    }
    PrintWriter output = spec.commandLine().getOut();
    int passedCount = 0;
    for (CaseFile.Case testCase : cases) {
      try {
        List<String> failures = runner.checkCase(testCase);
        passedCount += failures.isEmpty() ? 1 : 0;
        failures.forEach(
            failure ->
                output.println(
                    TextFormats.escapeControlCharacters(
                        "FAILED " + testCase.name() + ": " + failure)));
      } catch (IllegalArgumentException e) {
        throw new CommandException(
            caseFile + ", case '" + testCase.name() + "': " + e.getMessage(), e);
      }
    }
    output.println(passedCount + " of " + cases.size() + " cases passed");
    return passedCount == cases.size() ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
