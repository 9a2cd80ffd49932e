package io.freshpipe.server.kafka;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;

/** One parsed request. {@code isRaw} marks a SASL message, which has no header on the wire. */
record KafkaRequest(RequestHeader header, ApiMessage body, boolean isRaw) {
  static KafkaRequest wrapSaslMessage(byte[] frame) {
    return new KafkaRequest(
        new RequestHeader(ApiKeys.SASL_AUTHENTICATE, (short) 0, "", 0),
        new SaslAuthenticateRequestData().setAuthBytes(frame),
        /* isRaw= */ true);
  }

  /**
   * Parses a frame, which has no length prefix.
   *
   * @throws ProtocolViolationException if the frame is malformed or its API is not served
   */
  static KafkaRequest parseFrame(byte[] frame) {
    try {
      ByteBuffer buffer = ByteBuffer.wrap(frame);
      RequestHeader header = RequestHeader.parse(buffer);
      ApiMessage body = header.apiKey().messageType.newRequest();
      if (!isVersionProbe(header)) {
        SupportedApis.checkServed(header.apiKey(), header.apiVersion());
        if (header.apiKey() != ApiKeys.PRODUCE
            && frame.length > KafkaLimits.MAX_NON_PRODUCE_REQUEST_BYTES) {
          throw new ProtocolViolationException(
              header.apiKey().name
                  + " request exceeds the limit of "
                  + KafkaLimits.MAX_NON_PRODUCE_REQUEST_BYTES
                  + " bytes");
        }
        body.read(
            header.apiKey() == ApiKeys.PRODUCE
                ? new ProduceAccessor(buffer)
                : new ByteBufferAccessor(buffer),
            header.apiVersion());
      }
      return new KafkaRequest(header, body, /* isRaw= */ false);
    } catch (ProtocolViolationException e) {
      throw e;
    } catch (RuntimeException e) {
      // The generated parsers throw plain RuntimeException, among others.
      throw new ProtocolViolationException("malformed request: " + e);
    }
  }

  /** Returns the frame of the response, with its length prefix. */
  ByteBuf encodeResponse(ApiMessage response) {
    if (isRaw) {
      // Success is an empty frame. A failure only closes the connection.
      return ((SaslAuthenticateResponseData) response).errorCode() == Errors.NONE.code()
          ? Unpooled.copyInt(0)
          : Unpooled.EMPTY_BUFFER;
    }
    ResponseHeader responseHeader = header.toResponseHeader();
    ByteBuffer frame =
        RequestUtils.serialize(
            responseHeader.data(),
            responseHeader.headerVersion(),
            response,
            isVersionProbe(header) ? 0 : header.apiVersion());
    return Unpooled.wrappedBuffer(
        Unpooled.copyInt(frame.remaining()), Unpooled.wrappedBuffer(frame));
  }

  /**
   * An ApiVersions request of an unknown version is answered in version 0, with its body unread.
   */
  private static boolean isVersionProbe(RequestHeader header) {
    return header.apiKey() == ApiKeys.API_VERSIONS
        && !SupportedApis.isServed(header.apiKey(), header.apiVersion());
  }
}
