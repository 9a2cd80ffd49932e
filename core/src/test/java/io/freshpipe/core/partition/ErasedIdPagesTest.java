package io.freshpipe.core.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.control.FeatureLevels;
import io.freshpipe.protocol.catalog.ErasedEvents;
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
      ErasedIdPages.Page page = ErasedIdPages.selectPage(EVENTS, filter, FeatureLevels.FOURTH);
      assertThat(page.isLast()).isEqualTo(index == 2);
      filter = filter.addEvents(page.events());
    }
    assertThat(filter.entries().equals(EVENTS)).isTrue();
  }

  @Test
  void pagesKeepEachIdsLowestLogAppendTime() {
    List<Long> idHashes = LongStream.range(0, 150_000).boxed().toList();
    ErasedEvents events = new ErasedEvents(2, 9, idHashes, 0, idHashes);
    ErasedEvents known =
        new ErasedEvents(2, 9, List.of(-1L, 5L, 6L, 7L), 0, List.of(4L, 0L, 6L, 8L));
    ResendFilter filter = new ResendFilter(3, 1, 9, List.of(known));
    for (int index = 0; index < 2; index++) {
      filter =
          filter.addEvents(
              ErasedIdPages.selectPage(List.of(events), filter, FeatureLevels.FOURTH).events());
    }

    ErasedEvents merged = filter.findEvents(2);
    assertThat(merged.idHashes().size()).isEqualTo(150_001);
    assertThat(merged.minLogAppendTimes().subList(0, 9))
        .containsExactly(4L, 0L, 1L, 2L, 3L, 4L, 0L, 6L, 7L);
    assertThat(merged.coversRecord(149_999, 149_999)).isTrue();
    assertThat(merged.coversRecord(149_999, 149_998)).isFalse();
  }

  @Test
  void firstPageIsTheLastBelowTheFourthFeatureLevel() {
    ResendFilter filter = new ResendFilter(3, 1, 0, List.of());
    ErasedIdPages.Page page = ErasedIdPages.selectPage(EVENTS, filter, FeatureLevels.FOURTH - 1);
    assertThat(page.isLast()).isTrue();
    assertThat(page.omittedCount()).isEqualTo(150_001);
  }

  @Test
  @ExpectedToFail(
      value = "The metadata holds at most 4,000,000 ids of erased events",
      withExceptions = AssertionFailedError.class)
  void fullFilterOmitsNoId() {
    ErasedEvents earlier =
        new ErasedEvents(1, 9, Collections.nCopies(ErasedIdPages.MAX_FILTER_ID_COUNT, 0L));
    ResendFilter filter = new ResendFilter(3, 1, 9, List.of(earlier));
    assertThat(ErasedIdPages.selectPage(EVENTS, filter, FeatureLevels.FOURTH).omittedCount())
        .isEqualTo(0L);
  }
}
