package io.freshpipe.server.http;

import io.freshpipe.client.NumberLiteral;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.JsonTokenId;
import tools.jackson.core.TokenStreamContext;
import tools.jackson.core.util.JsonParserDelegate;

/**
 * Returns a negative zero in the object {@code request} as a {@link NumberLiteral}, since a tree's
 * decimals have no signed zero. The integer {@code -0} is 0, as in an event.
 */
final class NegativeZeroParser extends JsonParserDelegate {
  private static final Pattern NEGATIVE_ZERO = Pattern.compile("-[0.]+([eE].*)?");

  NegativeZeroParser(JsonParser parser) {
    super(parser);
  }

  @Override
  public @Nullable JsonToken nextToken() {
    super.nextToken();
    return currentToken();
  }

  @Override
  public @Nullable JsonToken currentToken() {
    return isNegativeZeroInRequest() ? JsonToken.VALUE_EMBEDDED_OBJECT : super.currentToken();
  }

  @Override
  public int currentTokenId() {
    return isNegativeZeroInRequest() ? JsonTokenId.ID_EMBEDDED_OBJECT : super.currentTokenId();
  }

  @Override
  public Object getEmbeddedObject() {
    return new NumberLiteral(getString());
  }

  private boolean isNegativeZeroInRequest() {
    TokenStreamContext context = streamReadContext();
    return super.currentToken() == JsonToken.VALUE_NUMBER_FLOAT
        && context.inObject()
        && "request".equals(context.getParent().currentName())
        && NEGATIVE_ZERO.matcher(getString()).matches();
  }
}
