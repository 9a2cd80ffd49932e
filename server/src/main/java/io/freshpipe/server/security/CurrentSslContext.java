package io.freshpipe.server.security;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSessionContext;

/** Delegates each call to the newest context, for a holder that outlives a reload. */
final class CurrentSslContext extends SslContext {
  private final Supplier<SslContext> contextSupplier;

  CurrentSslContext(Supplier<SslContext> contextSupplier) {
    this.contextSupplier = contextSupplier;
  }

  @Override
  public boolean isClient() {
    return contextSupplier.get().isClient();
  }

  @Override
  public List<String> cipherSuites() {
    return contextSupplier.get().cipherSuites();
  }

  @Override
  @SuppressWarnings("deprecation") // The abstract method has this type.
  public io.netty.handler.ssl.ApplicationProtocolNegotiator applicationProtocolNegotiator() {
    return contextSupplier.get().applicationProtocolNegotiator();
  }

  @Override
  public SSLEngine newEngine(ByteBufAllocator allocator) {
    return contextSupplier.get().newEngine(allocator);
  }

  @Override
  public SSLEngine newEngine(ByteBufAllocator allocator, String peerHost, int peerPort) {
    return contextSupplier.get().newEngine(allocator, peerHost, peerPort);
  }

  @Override
  public SSLSessionContext sessionContext() {
    return contextSupplier.get().sessionContext();
  }
}
