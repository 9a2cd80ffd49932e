package io.freshpipe.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.compute.pipeline.NamePatterns;
import io.freshpipe.core.compute.pipeline.PipelineCompiler;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.protocol.scan.EventSelection;
import io.freshpipe.protocol.scan.ScanQuery;
import io.freshpipe.server.security.Principal;
import io.freshpipe.server.security.Role;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReferenceAuthorizationTest {
  private static final Catalog CATALOG =
      PipelineCompiler.apply(
              Catalog.EMPTY,
              """
      streams:
        payments: {retention: 1d, fields: {id: string, card: string}, keys: {card: card, payment: id}}
        labels: {retention: 1d, fields: {id: string, card: string}, keys: {card: card}, reference: {stream: payments, key: id, fields: {card: card}}}
      """,
              0)
          .catalog();

  @ParameterizedTest
  @CsvSource({
    "READ, *, REFERENCES, true",
    "READ, *, EVENTS, false",
    "WRITE, *, REFERENCES, false",
    "READ, labels, REFERENCES, false"
  })
  void searchNeedsTheReadRoleForTheReferencedStream(
      Role role, String names, ScanQuery.Kind kind, boolean isAllowed) {
    Principal sender =
        new Principal("t", Set.of(role), new NamePatterns(List.of(names)), null, null);
    ScanQuery query =
        new ScanQuery(
            kind,
            2,
            List.of(),
            new EventSelection(CATALOG.requireStream("labels").id(), 0, 0),
            List.of(new ScanQuery.Key("p")));
    Request scan = new Request.Scan(1, 0, 1, 1, 1, HistoryId.INITIAL, query.encode(), new byte[0]);

    assertThat(new RequestAuthorizer(() -> CATALOG).authorizeRequest(sender, scan) == null)
        .isEqualTo(isAllowed);
  }
}
