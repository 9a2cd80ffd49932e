package io.freshpipe.cli.admin;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Lets a stream's views become fresh although Kafka deleted records unread. */
@Command(
    name = "accept-loss",
    description = {
      "Accepts that Kafka deleted records of a stream's topic before they were read.",
      "Without such a loss, it stores as invalid the records that wait for a missing or unusable schema.",
      "The stream's views become fresh without those events, so backfill them first."
    },
    footer = {"%nExamples:", "  freshpipe accept-loss payments"})
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class AcceptLossCommand implements Runnable {
  @Mixin private ClientOptions options;

  @Parameters(paramLabel = "STREAM", description = "The stream's name.")
  private String stream;

  @Override
  public void run() {
    try (ApiClient api = options.createApiClient()) {
      options.printMessage(
          api.callRoute(
              "DELETE", "/v1/streams/" + ApiClient.encodePathSegment(stream) + "/topic/loss"));
    }
  }
}
