package io.freshpipe.server.http;

import io.freshpipe.core.base.runtime.HeapBudget;
import io.freshpipe.server.json.Json;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/**
 * One request's body, counted against the body limit and the node's total of buffered bytes. One
 * thread uses it at a time.
 */
final class RequestBody {
  /**
   * A body up to this size is cheap to parse, and is admitted even when large ones are at their
   * limit.
   */
  static final int SMALL_BODY_BYTES = 32 << 10;

  private final HttpLimits limits;
  private final HeapBudget.Account bufferedBytes;
  private final boolean isGzip;
  private byte[] bytes = new byte[0];
  private int length;
  private long reservedBytes;

  RequestBody(HttpRequest request, HttpLimits limits, HeapBudget.Account bufferedBytes) {
    this.limits = limits;
    this.bufferedBytes = bufferedBytes;
    String encoding = request.headers().get(HttpHeaderNames.CONTENT_ENCODING, "identity");
    this.isGzip = encoding.equalsIgnoreCase("gzip");
    if (!isGzip && !encoding.equalsIgnoreCase("identity")) {
      throw new ApiException(
          HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE,
          "Content-Encoding '"
              + Json.abbreviateText(encoding)
              + "' is not supported; use gzip or none");
    }
    checkLength(HttpUtil.getContentLength(request, 0L));
  }

  /** Returns whether decoding and parsing could delay the other connections of an event loop. */
  boolean isExpensive() {
    return isGzip || length > SMALL_BODY_BYTES;
  }

  void appendContent(ByteBuf content) {
    int count = content.readableBytes();
    reserveBytes(count);
    content.readBytes(bytes, length, count);
    length += count;
  }

  /** Returns the decompressed body. */
  byte[] decodeBytes() {
    if (isGzip) {
      decompressBytes();
    }
    if (bytes.length != length) {
      bytes = Arrays.copyOf(bytes, length);
    }
    return bytes;
  }

  void releaseBytes() {
    bufferedBytes.addBytes(-reservedBytes);
    reservedBytes = 0;
  }

  private void decompressBytes() {
    InputStream compressed = new ByteArrayInputStream(bytes, 0, length);
    bytes = new byte[0];
    length = 0;
    try (InputStream input = GzipMembers.openGzip(compressed)) {
      byte[] chunk = new byte[SMALL_BODY_BYTES];
      for (int count = input.read(chunk); count >= 0; count = input.read(chunk)) {
        reserveBytes(count);
        System.arraycopy(chunk, 0, bytes, length, count);
        length += count;
      }
    } catch (IOException e) {
      throw ApiException.badRequest(
          "Content-Encoding is gzip, but the body is not a complete gzip stream");
    }
  }

  private void reserveBytes(int count) {
    long newLength = (long) length + count;
    checkLength(newLength);
    reservedBytes += count;
    long limitBytes = limits.computeBodyLimitBytes(bufferedBytes, newLength);
    if (bufferedBytes.addBytes(count) > limitBytes) {
      throw createLimitException(limitBytes);
    }
    if (newLength > bytes.length) {
      bytes =
          Arrays.copyOf(
              bytes, Math.clamp(2L * bytes.length, (int) newLength, limits.maxBodyBytes()));
    }
  }

  static ApiException createLimitException(long limitBytes) {
    return ApiException.unavailable(
        "the node holds its limit of "
            + limitBytes
            + " bytes of request bodies; nothing was applied, so resend the request");
  }

  private void checkLength(long bodyLength) {
    if (bodyLength > limits.maxBodyBytes()) {
      throw new ApiException(
          HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
          "the request body exceeds the limit of "
              + limits.maxBodyBytes()
              + " bytes; split it into several requests");
    }
  }
}
