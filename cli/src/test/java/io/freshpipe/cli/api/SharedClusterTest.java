package io.freshpipe.cli.api;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** Gives each subclass one cluster for all of its tests. */
abstract class SharedClusterTest {
  static ClusterFixture fixture;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    fixture = new ClusterFixture(directory);
    fixture.startCluster();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    fixture.close();
  }
}
