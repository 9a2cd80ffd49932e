package io.freshpipe.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.compute.pipeline.NamePatterns;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.message.HistoryId;
import io.freshpipe.protocol.message.ReadEvent;
import io.freshpipe.protocol.message.Request;
import io.freshpipe.server.security.Principal;
import io.freshpipe.server.security.RequestRate;
import io.freshpipe.server.security.Role;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RequestAuthorizerTest {
  private static final int ATTEMPT_COUNT = 1000;
  private static final Request.Read READ =
      new Request.Read(1, 0, "cards", 1, new byte[1], 0, false, 0);
  private static final Request POSITION =
      READ.withEvent(new ReadEvent(new byte[0], ReadEvent.Position.BEFORE_NEXT_WRITE));
  private static final Request WRITE =
      new Request.Write(2, 0, 0, HistoryId.INITIAL, false, new byte[0])
          .withChecks(false, false, List.of());

  private final RequestAuthorizer authorizer = new RequestAuthorizer(() -> Catalog.EMPTY);

  @Test
  void resentReadsLeavePermitsForDecisions() {
    Principal scorer = createPrincipal(Role.READ, Role.WRITE);

    assertThat(countAdmitted(scorer, READ)).isBetween(5L, ATTEMPT_COUNT / 2L);
    assertThat(countAdmitted(scorer, WRITE)).isBetween(5L, ATTEMPT_COUNT / 2L);
    assertThat(countAdmitted(scorer, POSITION)).isEqualTo(ATTEMPT_COUNT);
  }

  @Test
  void positionsOfATokenThatCannotWriteAreCounted() {
    assertThat(countAdmitted(createPrincipal(Role.READ), POSITION)).isLessThan(ATTEMPT_COUNT / 2);
  }

  @Test
  void tokenNeedsEveryViewOfASharedRead() {
    Principal scorer =
        new Principal("scorer", Set.of(Role.READ), new NamePatterns(List.of("cards*")), null, null);

    assertThat(authorizer.authorizeRequest(scorer, addOtherViews("cards_2"))).isNull();
    assertThat(authorizer.authorizeRequest(scorer, addOtherViews("cards_2", "devices")))
        .asString()
        .contains("devices");
  }

  private static Request addOtherViews(String... names) {
    return READ.withArguments(READ.arguments().withOtherViews(List.of(names)));
  }

  private static Principal createPrincipal(Role... roles) {
    return new Principal(
        "scorer", Set.of(roles), NamePatterns.ALL, null, new RequestRate(10, System.nanoTime()));
  }

  private long countAdmitted(Principal sender, Request request) {
    return IntStream.range(0, ATTEMPT_COUNT)
        .filter(_ -> authorizer.authorizeRequest(sender, request) == null)
        .count();
  }
}
