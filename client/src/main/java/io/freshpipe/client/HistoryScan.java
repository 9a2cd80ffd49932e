package io.freshpipe.client;

import io.freshpipe.client.routing.ScanCursor;
import io.freshpipe.protocol.message.ErrorCode;
import io.freshpipe.protocol.message.Response;
import io.freshpipe.protocol.scan.ScanRow;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The rows of a {@link ScanQuery} in one partition, each once. Fetch one page at a time. */
public final class HistoryScan {
  /**
   * Some rows, and the position from which {@link FreshpipeClient#openScan} continues after them.
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  public record Page(byte[] encodedRows, byte[] position, boolean isLast) {
    public List<ScanRow> decodeRows() {
      return ScanRow.decodeRows(encodedRows);
    }
  }

  /** No replica has computed the next page. */
  public static final class ScanException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ErrorCode code;

    private ScanException(Response.Failure failure) {
      super(failure.message());
      code = failure.code();
    }

    public ErrorCode getCode() {
      return code;
    }
  }

  private final NettyDriver driver;
  private final Supplier<ScanCursor> cursorFactory;
  private @Nullable ScanCursor cursor;

  HistoryScan(NettyDriver driver, Supplier<ScanCursor> cursorFactory) {
    this.driver = driver;
    this.cursorFactory = cursorFactory;
  }

  /** Blocks while the nodes have no slack. Throws {@link ScanException} on a failure. */
  public Page fetchPage() throws InterruptedException {
    driver.checkBlockingAllowed();
    CompletableFuture<Response> response =
        driver.submit(
            future -> {
              cursor = cursor == null ? cursorFactory.get() : cursor;
              cursor.fetchPage(future);
            });
    try {
      if (response.get() instanceof Response.ScanPage page) {
        return new Page(page.rows(), page.position(), page.isLast());
      }
      throw new ScanException((Response.Failure) response.get());
    } catch (ExecutionException e) {
      throw e.getCause() instanceof FreshpipeException cause
          ? cause
          : new IllegalStateException(e.getCause());
    } finally {
      response.cancel(false);
    }
  }

  /** Fetches all remaining pages. */
  public void forEachRow(Consumer<ScanRow> action) throws InterruptedException {
    Page page;
    do {
      page = fetchPage();
      page.decodeRows().forEach(action);
    } while (!page.isLast());
  }
}
