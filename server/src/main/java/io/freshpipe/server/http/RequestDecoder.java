package io.freshpipe.server.http;

import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.util.AsciiString;

/** Reports each request line and header field before it is stored on the heap. */
final class RequestDecoder extends HttpRequestDecoder {
  private final Runnable lineListener;

  /** An exception from {@code lineListener} fails the request, and ends the decoding. */
  RequestDecoder(HttpDecoderConfig config, Runnable lineListener) {
    super(config);
    this.lineListener = lineListener;
  }

  @Override
  protected HttpMessage createMessage(String[] initialLine) throws Exception {
    lineListener.run();
    return super.createMessage(initialLine);
  }

  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    lineListener.run();
    return super.splitHeaderName(line, start, length);
  }
}
