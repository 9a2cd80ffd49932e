package io.freshpipe.server;

import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.core.operations.rekey.RekeyWorker;
import io.freshpipe.protocol.scan.RekeyRange;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Copies ranges with a client and a thread of its own, so that they delay no gateway. A node
 * creates those for its first rekey. Only the control loop calls it.
 */
final class RekeyCopier implements RekeyWorker.Copier {
  private final Supplier<FreshpipeClient> clientFactory;
  private @Nullable FreshpipeClient client;

  RekeyCopier(Supplier<FreshpipeClient> clientFactory) {
    this.clientFactory = clientFactory;
  }

  @Override
  public void copyRange(RekeyRange range, Consumer<RekeyRange.Result> callback) {
    client = client == null ? clientFactory.get() : client;
    var _ =
        client
            .copyRange(range)
            .exceptionally(failure -> new RekeyRange.Result(0, failure.toString()))
            .thenAccept(callback);
  }
}
