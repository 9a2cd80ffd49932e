package io.freshpipe.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.core.base.runtime.HeapShare;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

class RequestBodyTest {
  private final HeapBudget budget = new HeapBudget(256 << 20);
  private final HttpLimits limits = HttpLimits.createDefault(budget);
  private final HeapBudget.Account share = budget.getAccount(HeapShare.HTTP_BODIES);

  @Test
  void smallBodiesOfAllConnectionsHaveALimit() {
    for (int index = 0; index < limits.maxConnections(); index++) {
      tryReceiveBody(RequestBody.SMALL_BODY_BYTES);
    }

    assertThat(share.getUsedBytes()).isLessThanOrEqualTo(limits.maxBufferedBytes() * 5 / 4);
    assertThat(tryReceiveBody(2000)).isTrue();
  }

  @Test
  void smallBodiesYieldWhileOtherSharesHoldTheHeap() {
    budget.getAccount(HeapShare.REPLAY_FOLDS).addBytes(budget.getHeapBytes());
    for (int index = 0; index < limits.maxConnections(); index++) {
      tryReceiveBody(RequestBody.SMALL_BODY_BYTES);
    }

    assertThat(share.getUsedBytes()).isBetween(22L << 20, budget.getBytes(HeapShare.HTTP_BODIES));
    assertThat(tryReceiveBody(2000)).isTrue();
  }

  @Test
  void onlyOneMaximalBodyFitsWhileOtherSharesHoldTheHeap() {
    budget.getAccount(HeapShare.REPLAY_FOLDS).setUsedBytes(budget.getHeapBytes());
    assertThat(tryReceiveBody(limits.maxBodyBytes())).isTrue();
    assertThat(tryReceiveBody(limits.maxBodyBytes() / 4)).isFalse();

    budget.getAccount(HeapShare.REPLAY_FOLDS).setUsedBytes(0);
    assertThat(tryReceiveBody(limits.maxBodyBytes() / 4)).isTrue();
  }

  @Test
  void largeBodiesDoNotRefuseASmallOne() {
    assertThat(tryReceiveBody(limits.maxBodyBytes())).isTrue();
    assertThat(tryReceiveBody(limits.maxBodyBytes())).isTrue();

    assertThat(tryReceiveBody(RequestBody.SMALL_BODY_BYTES + 1)).isFalse();
    assertThat(tryReceiveBody(RequestBody.SMALL_BODY_BYTES)).isTrue();
  }

  @Test
  void gzipExtraFieldNeedsNoSubfields() throws IOException {
    var output = new ByteArrayOutputStream();
    try (var gzip = new GZIPOutputStream(output)) {
      gzip.write(42);
    }
    byte[] member = output.toByteArray();
    ByteBuffer extended = ByteBuffer.allocate(member.length + 3);
    extended.put(member, 0, 10).put(new byte[] {1, 0, 'x'}).put(member, 10, member.length - 10);
    extended.put(3, (byte) 4); // FLG.FEXTRA
    var request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/");
    request.headers().set("Content-Encoding", "gzip");
    RequestBody body = new RequestBody(request, limits, share);
    body.appendContent(Unpooled.wrappedBuffer(extended.array()));

    assertThat(body.decodeBytes()).containsExactly(42);
  }

  private boolean tryReceiveBody(int byteCount) {
    RequestBody body =
        new RequestBody(
            new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/"), limits, share);
    try {
      body.appendContent(Unpooled.wrappedBuffer(new byte[byteCount]));
      return true;
    } catch (ApiException e) {
      body.releaseBytes();
      return false;
    }
  }
}
