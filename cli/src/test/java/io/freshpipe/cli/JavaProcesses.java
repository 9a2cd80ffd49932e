package io.freshpipe.cli;

import java.util.List;

/** Runs a class of the test's class path in a JVM of its own. */
public final class JavaProcesses {
  private JavaProcesses() {}

  public static ProcessBuilder createBuilder(
      Class<?> mainClass, String heapOption, String... arguments) {
    ProcessBuilder builder =
        new ProcessBuilder(
            ProcessHandle.current().info().command().orElseThrow(),
            heapOption,
            "-XX:+ExitOnOutOfMemoryError",
            "--enable-native-access=ALL-UNNAMED",
            "--class-path=" + System.getProperty("java.class.path"),
            mainClass.getName());
    builder.command().addAll(List.of(arguments));
    return builder;
  }
}
