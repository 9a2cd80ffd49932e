package io.freshpipe.client.routing;

import io.freshpipe.client.KeyRead;
import io.freshpipe.client.ReadArgumentEncoder;
import io.freshpipe.client.ReadOptions;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.message.ReadArguments;
import java.util.List;

/** A read's arguments, and the parameters of the view version for which they were converted. */
record BoundArguments(
    ReadArguments values,
    List<ViewDefinition.GroupPart> groupBy,
    List<StreamSchema.Field> request) {
  /** Throws {@link IllegalArgumentException} if a value does not fit {@code view}. */
  BoundArguments(ViewDefinition view, KeyRead read, ReadOptions options) {
    this(ReadArgumentEncoder.encode(view, read, options.request()), view.groupBy(), view.request());
  }

  BoundArguments withValues(ReadArguments newValues) {
    return new BoundArguments(newValues, groupBy, request);
  }

  boolean matchesView(ViewDefinition view) {
    return groupBy.equals(view.groupBy()) && request.equals(view.request());
  }
}
