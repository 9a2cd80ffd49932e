package io.freshpipe.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the example that trains a model through the Python client. */
class TrainingExampleTest {
  private static final String PYTHON = System.getenv().getOrDefault("PYTHON", "python3");

  @Test
  void trainedModelDeclinesOnlyTheFraud(@TempDir Path directory) throws Exception {
    assumeTrue(
        new ProcessBuilder(PYTHON, "-c", "import pandas, sklearn").start().waitFor() == 0,
        "pandas or scikit-learn is not installed");
    try (ClusterFixture fixture = new ClusterFixture(directory)) {
      fixture.startNodes();
      fixture.runSuccessfully("apply", "../examples/fraud-scorer/pipeline.yaml", "--wait");
      // The package has bin/freshpipe, and is not the working directory.
      Path command = Files.createDirectories(directory.resolve("package/bin")).resolve("freshpipe");
      Files.writeString(
          command, "#!/bin/sh\nexec \"$JAVA_HOME/bin/java\" io.freshpipe.cli.Main \"$@\"\n");
      Files.setPosixFilePermissions(command, PosixFilePermissions.fromString("rwx------"));
      Path script =
          Files.copy(
              Path.of("../examples/fraud-scorer/train.py"),
              Files.createDirectories(directory.resolve("package/examples/fraud-scorer"))
                  .resolve("train.py"));
      ProcessBuilder builder =
          new ProcessBuilder(PYTHON, script.toString(), fixture.getCluster().getNode(1).httpUrl())
              .redirectErrorStream(true);
      builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
      builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
      builder.environment().put("PYTHONPATH", "../clients/python");

      String output = new String(builder.start().getInputStream().readAllBytes(), UTF_8);

      assertThat(output)
          .containsPattern("trained on (\\d+) of \\1 ")
          .contains("genuine: APPROVE", "fraud: DECLINE")
          .doesNotContain("genuine: DECLINE");
    }
  }
}
