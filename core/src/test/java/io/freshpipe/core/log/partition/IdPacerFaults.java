package io.freshpipe.core.log.partition;

import io.freshpipe.core.log.deduplication.RecentIdPacer;
import io.freshpipe.core.log.state.ResourceLimits;
import java.util.Arrays;
import org.junit.platform.commons.support.ReflectionSupport;

/** Lets a test fill the id tables, which {@link RecentIdPacer} otherwise prevents. */
public final class IdPacerFaults {
  private IdPacerFaults() {}

  public static void clearCounts(ResourceLimits limits) throws Exception {
    Arrays.fill(
        (long[])
            ReflectionSupport.tryToReadFieldValue(
                    RecentIdPacer.class.getDeclaredField("countsBySecond"), limits.getIdPacer())
                .get(),
        0);
  }
}
