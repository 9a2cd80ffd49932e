package io.freshpipe.cli;

import java.security.Security;

/** The JVM's cache of host names, which would hide a restarted node's new address for 30 s. */
final class AddressCache {
  private AddressCache() {}

  /** Must precede the first lookup. */
  static void configureLifetimes() {
    setLifetime("ttl", 1);
    // A pod's name does not resolve while the pod is replaced.
    setLifetime("negative.ttl", 1);
    // An expired address still serves while lookups fail.
    setLifetime("stale.ttl", 3600);
  }

  private static void setLifetime(String name, int seconds) {
    Security.setProperty(
        "networkaddress.cache." + name,
        System.getProperty("sun.net.inetaddr." + name, Integer.toString(seconds)));
  }
}
