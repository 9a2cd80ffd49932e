package io.freshpipe.cli.api;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Starts the headless Chromium that is on PATH. Nothing is downloaded. */
final class Browser {
  private Browser() {}

  static ChromeDriver startChromium(Path profileDirectory) {
    ChromeOptions options =
        new ChromeOptions()
            .setBinary(requireProgram("chromium"))
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--window-size=1440,1100",
                "--user-data-dir=" + profileDirectory);
    // The test cluster's certificates come from its own authority.
    options.setAcceptInsecureCerts(true);
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    return new ChromeDriver(
        new ChromeDriverService.Builder()
            .usingDriverExecutable(requireProgram("chromedriver"))
            .build(),
        options);
  }

  /** Skips the test if the program is not on PATH. */
  static File requireProgram(String name) {
    Optional<Path> program =
        Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
            .map(directory -> Path.of(directory, name))
            .filter(Files::isExecutable)
            .findFirst();
    assumeTrue(program.isPresent(), name + " is not on PATH; .ci/run installs it");
    return program.orElseThrow().toFile();
  }
}
