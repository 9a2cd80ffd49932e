package io.freshpipe.core.log.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.protocol.catalog.ErasedEvents;
import io.freshpipe.protocol.catalog.ErasedEvents.ErasedId;
import io.freshpipe.protocol.catalog.ResendFilter;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

class ErasedIdPagesTest {
  private static final List<ErasedEvents> EVENTS =
      List.of(
          new ErasedEvents(2, 9, LongStream.range(0, 250_000).boxed().toList()),
          new ErasedEvents(3, 9, List.of(7L)));

  @Test
  void pagesAddUpToAllIds() {
    ResendFilter filter = new ResendFilter(3, 1, 0, List.of());
    for (int index = 0; index < 3; index++) {
      ErasedIdPages.Page page = ErasedIdPages.selectPage(EVENTS, filter);
      assertThat(page.isLast()).isEqualTo(index == 2);
      filter = filter.addEvents(page.events());
    }
    assertThat(filter.entries().equals(EVENTS)).isTrue();
  }

  @Test
  void pagesKeepTheWidestTimesOfEachId() {
    ErasedEvents events =
        ErasedEvents.fromIds(
            2, 0, LongStream.range(0, 150_000).mapToObj(id -> new ErasedId(id, 5, 8)).toList());
    List<ErasedId> knownIds =
        List.of(new ErasedId(-1, 6, 7), new ErasedId(0, 0, 7), new ErasedId(1, 6, 9));
    ResendFilter filter = new ResendFilter(3, 1, 9, List.of(ErasedEvents.fromIds(2, 0, knownIds)));
    for (int index = 0; index < 2; index++) {
      filter = filter.addEvents(ErasedIdPages.selectPage(List.of(events), filter).events());
    }

    ErasedEvents merged = filter.findEvents(2);
    assertThat(merged.idHashes().size()).isEqualTo(150_001);
    assertThat(merged.streamIds().limit(3))
        .containsExactly(new ErasedId(-1, 6, 7), new ErasedId(0, 0, 8), new ErasedId(1, 5, 9));
    assertThat(merged.coversRecord(149_999, 5, 8)).isTrue();
    assertThat(merged.coversRecord(149_999, 4, 8)).isFalse();
    assertThat(merged.coversRecord(149_999, 5, 9)).isFalse();
  }

  @Test
  void mergedIdsOfTheThirdFeatureLevelShareOneTime() {
    ResendFilter filter =
        new ResendFilter(3, 1, 9, List.of(new ErasedEvents(2, 8, List.of(1L))))
            .addEvents(List.of(new ErasedEvents(2, 9, List.of(2L))));

    assertThat(filter.entries()).containsExactly(new ErasedEvents(2, 9, List.of(1L, 2L)));
  }

  @Test
  @ExpectedToFail(
      value = "The metadata holds at most 4,000,000 ids of erased events",
      withExceptions = AssertionFailedError.class)
  void fullFilterOmitsNoId() {
    ErasedEvents earlier =
        new ErasedEvents(1, 9, Collections.nCopies(ErasedIdPages.MAX_FILTER_ID_COUNT, 0L));
    ResendFilter filter = new ResendFilter(3, 1, 9, List.of(earlier));
    assertThat(ErasedIdPages.selectPage(EVENTS, filter).omittedCount()).isEqualTo(0L);
  }
}
