package peer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.apache.flink.api.connector.sink2.SinkWriter;
import org.apache.flink.api.java.tuple.Tuple2;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.Response;

/**
 * Keeps the newest value of each card and writes the values with pipelined MSET from a background
 * thread.
 */
final class RedisWriter implements SinkWriter<Tuple2<Long, byte[]>> {
  private static final int KEYS_PER_COMMAND = 200;

  private final List<Jedis> shards = new ArrayList<>();
  private final String prefix;
  private final long maxPendingKeys;
  private Map<Long, byte[]> pending = new HashMap<>();
  private boolean writeInProgress;
  private volatile boolean closed;
  private volatile RuntimeException failure;

  RedisWriter(String ports, String prefix, long lingerMs) {
    this.prefix = prefix;
    this.maxPendingKeys = Math.max(20_000, 400 * lingerMs);
    for (String port : ports.split(","))
      shards.add(new Jedis(Workload.HOST, Integer.parseInt(port), 30_000));
    Thread flusher =
        new Thread(
            () -> {
              try {
                while (!closed) {
                  long deadlineNs = System.nanoTime() + lingerMs * 1_000_000;
                  writePending();
                  LockSupport.parkNanos(deadlineNs - System.nanoTime());
                }
              } catch (RuntimeException error) {
                failure = error;
              } finally {
                shards.forEach(Jedis::close);
              }
            },
            "redis-flusher");
    flusher.setDaemon(true);
    flusher.start();
  }

  @Override
  public synchronized void write(Tuple2<Long, byte[]> update, Context context)
      throws IOException, InterruptedException {
    while (pending.size() >= maxPendingKeys) waitForFlusher();
    pending.put(update.f0, update.f1);
  }

  @Override
  public synchronized void flush(boolean endOfInput) throws IOException, InterruptedException {
    while (writeInProgress || !pending.isEmpty()) waitForFlusher();
  }

  @Override
  public void close() {
    closed = true;
  }

  private void waitForFlusher() throws IOException, InterruptedException {
    if (failure != null) throw new IOException("Redis write failed for prefix=" + prefix, failure);
    wait(100);
  }

  private void writePending() {
    Map<Long, byte[]> batch;
    synchronized (this) {
      if (pending.isEmpty()) return;
      batch = pending;
      pending = new HashMap<>(batch.size() * 2);
      writeInProgress = true;
      notifyAll();
    }
    List<List<byte[]>> argumentsByShard = new ArrayList<>();
    shards.forEach(shard -> argumentsByShard.add(new ArrayList<>()));
    batch.forEach(
        (card, value) -> {
          List<byte[]> arguments = argumentsByShard.get(Workload.getShard(card, shards.size()));
          arguments.add(Workload.encodeRedisKey(prefix, card));
          arguments.add(value);
        });
    for (int shard = 0; shard < shards.size(); shard++) {
      List<byte[]> arguments = argumentsByShard.get(shard);
      List<Response<String>> responses = new ArrayList<>();
      try (Pipeline pipeline = shards.get(shard).pipelined()) {
        for (int start = 0; start < arguments.size(); start += 2 * KEYS_PER_COMMAND) {
          int end = Math.min(arguments.size(), start + 2 * KEYS_PER_COMMAND);
          responses.add(pipeline.mset(arguments.subList(start, end).toArray(new byte[0][])));
        }
      }
      responses.forEach(Response::get);
    }
    synchronized (this) {
      writeInProgress = false;
      notifyAll();
    }
  }
}
