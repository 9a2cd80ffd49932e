package io.freshpipe.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.metadata.cluster.AdminCommand;
import io.freshpipe.core.metadata.cluster.AdminResult;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A request erases its keys under all entities that share a key field, or under none. */
class SharedKeyErasureTest {
  private static final String PIPELINE =
      """
      streams:
        payments: {retention: 1d, fields: {card_id: string}, keys: {card: card_id, payer: card_id}}
        transfers: {retention: 1d, fields: {payer_id: long}, keys: {payer: payer_id}}
      """;

  @Test
  void keyThatIsAmbiguousOnlyUnderASharingEntityErasesNothing() {
    try (DirectedCluster test = new DirectedCluster(3, 2)) {
      test.applyPipeline(1, PIPELINE);

      AdminResult result =
          test.runCommand(1, new AdminCommand.Erase("card", "17", false, 1, 2, List.of("0042")));

      assertThat(result.status()).isEqualTo(AdminResult.Status.BAD_REQUEST);
      assertThat(result.message()).contains("keys[1]", "'payer'");
      assertThat(test.cluster.getNewestMetadata().catalog().getErasures().entries()).isEmpty();
    }
  }
}
