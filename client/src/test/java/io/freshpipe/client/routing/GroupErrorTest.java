package io.freshpipe.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.Response;
import org.junit.jupiter.api.Test;

final class GroupErrorTest {
  @Test
  void onlyAMessageThatNamesAFailureIsAGroupError() {
    assertThat(hasGroupError("group_by part CAST(code AS BIGINT): invalid text")).isTrue();
    assertThat(hasGroupError("")).isFalse();
  }

  private static boolean hasGroupError(String message) {
    return ReadFailures.hasGroupError(new Response.Failure(1, ErrorCode.NULL_GROUP, 1, 0, message));
  }
}
