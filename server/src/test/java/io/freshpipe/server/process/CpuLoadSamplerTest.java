package io.freshpipe.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CpuLoadSamplerTest {
  @Test
  void countsStealTimeButNotIoWaitOnTheAllowedCpus(@TempDir Path directory) throws IOException {
    CpuLoadSampler sampler = new CpuLoadSampler(directory);
    assertThat(sampler.sampleLoad()).isZero();
    Files.writeString(
        Files.createDirectory(directory.resolve("self")).resolve("status"),
        "Name:\tjava\nCpus_allowed:\t1,00000000\nCpus_allowed_list:\t32\n");
    String statistics = "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 %d 0 0 0 0 0 0 0 0 0\ncpu32 %s\nintr 5 0\n";
    Files.writeString(directory.resolve("stat"), statistics.formatted(0, "50 0 0 0 0 0 0 0 0 0"));
    assertThat(sampler.sampleLoad()).isOne();

    Files.writeString(
        directory.resolve("stat"), statistics.formatted(100, "70 0 10 30 10 0 5 25 20 0"));

    assertThat(sampler.sampleLoad()).isEqualTo(0.6);
    assertThat(sampler.getStealShare()).isEqualTo(25.0 / 60);
  }
}
