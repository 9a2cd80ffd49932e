package io.freshpipe.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.message.NodeAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

class BootstrapAddressesTest {
  @Test
  void erasedAddressIsOmitted() {
    List<NodeAddress> nodes =
        List.of(
            new NodeAddress(1, "", "", "http://a:1", ""),
            new NodeAddress(2, "b:4", "b:3", "http://b:1", "b:2"));

    assertThat(PartitionRoutes.formatClientAddresses(nodes)).isEqualTo("b:3\n");
  }
}
