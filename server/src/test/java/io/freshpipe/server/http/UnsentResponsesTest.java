package io.freshpipe.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.core.base.runtime.HeapShare;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Two unread responses fill the memory for them. */
class UnsentResponsesTest {
  private final HeapBudget budget = new HeapBudget(256 << 20);
  private final HeapBudget.Account share = budget.getAccount(HeapShare.HTTP_RESPONSES);
  private final HttpLimits limits = HttpLimits.createDefault(budget);
  private final UnsentResponses responses = new UnsentResponses(limits, share);
  private final ApiResponse readResponse =
      ApiResponse.createText(
          HttpResponseStatus.OK, "x".repeat((int) (limits.maxBufferedBytes() / 2 + 1)));
  private final ApiResponse writeResponse = readResponse.withReportsWrite(true);

  @Test
  void writeResultsCloseAnUnreadAnswerInsteadOfBeingRefused() {
    Channel producer = holdResponse(writeResponse, 0);
    Channel reader = holdResponse(readResponse, 1);

    assertThat(responses.admitResponse(writeResponse, 2)).isSameAs(writeResponse);

    assertThat(reader.isOpen()).isFalse();
    assertThat(producer.isOpen()).isTrue();
    responses.removeResponse(reader);
    assertThat(share.getUsedBytes()).isEqualTo(writeResponse.body().length);
  }

  @Test
  void answerIsRefusedOnlyUntilAnotherHasBeenUnreadForTheTimeout() {
    Channel oldest = holdResponse(readResponse, 0);
    Channel newest = holdResponse(readResponse, 1);

    assertThat(responses.admitResponse(readResponse, 2).status().code()).isEqualTo(503);
    assertThat(oldest.isOpen()).isTrue();
    assertThat(responses.admitResponse(readResponse, TimeUnit.SECONDS.toNanos(11)))
        .isSameAs(readResponse);
    assertThat(oldest.isOpen()).isFalse();
    assertThat(newest.isOpen()).isTrue();
  }

  private Channel holdResponse(ApiResponse response, long startNanos) {
    Channel channel = new EmbeddedChannel(new ChannelInboundHandlerAdapter());
    responses.addResponse(channel, response, startNanos);
    return channel;
  }
}
