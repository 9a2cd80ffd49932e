package io.freshpipe.cli.bench;

import io.freshpipe.bench.cluster.Directories;
import io.freshpipe.bench.cluster.NodeControl;
import io.freshpipe.cli.cluster.ClusterOptions;
import io.freshpipe.cli.cluster.LocalCluster;
import io.freshpipe.cli.cluster.LocalNode;
import io.freshpipe.client.Credentials;
import io.freshpipe.client.FreshpipeClient;
import io.freshpipe.server.http.Sidecar;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/** A local cluster that ends with its command, on Ctrl-C too. */
final class ManagedCluster implements NodeControl, AutoCloseable {
  private static final int LOG_TAIL_LINE_COUNT = 25;

  private final Path directory;
  private final boolean temporary;
  private final PrintWriter errorOutput;
  private final List<Sidecar> sidecars = new CopyOnWriteArrayList<>();

  /** Starts hold the read lock, so that no node starts after the cleanup. */
  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  private volatile @Nullable LocalCluster cluster;
  private volatile boolean closed;

  /** Uses {@code dataDirectory} and keeps it, or else a temporary directory. */
  ManagedCluster(@Nullable Path dataDirectory, PrintWriter errorOutput) throws IOException {
    this.errorOutput = errorOutput;
    temporary = dataDirectory == null;
    directory = dataDirectory == null ? Files.createTempDirectory("freshpipe-") : dataDirectory;
    Runtime.getRuntime().addShutdownHook(new Thread(this::close, "cluster-cleanup"));
  }

  private interface Start {
    void run() throws IOException;
  }

  void startCluster(ClusterOptions options, LocalCluster.Formatter formatter) throws IOException {
    runUnlessClosed(
        () -> {
          cluster = LocalCluster.createCluster(directory, options, formatter);
          getCluster().startAllNodes();
        });
  }

  private void runUnlessClosed(Start start) throws IOException {
    lock.readLock().lock();
    try {
      if (closed) {
        throw new IOException("the cluster has been stopped");
      }
      start.run();
    } finally {
      lock.readLock().unlock();
    }
  }

  private LocalCluster getCluster() {
    return Objects.requireNonNull(cluster, "the cluster has not been started");
  }

  Credentials readAdminCredentials() throws IOException {
    return getCluster().readAdminCredentials();
  }

  /** Prints the end of the log of each node that is not running, and returns their count. */
  int reportExitedNodes() throws IOException {
    int count = 0;
    for (LocalNode node : closed ? List.<LocalNode>of() : getCluster().getNodes()) {
      if (findProcess(node.id()).isEmpty()) {
        count++;
        List<String> lines =
            Files.readAllLines(Path.of(node.logFile()), StandardCharsets.ISO_8859_1);
        errorOutput.println("node " + node.id() + " is not running. The end of its log:");
        lines.stream()
            .skip(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT))
            .forEach(errorOutput::println);
      }
    }
    errorOutput.flush();
    return count;
  }

  @Override
  public int getNodeCount() throws IOException {
    return getCluster().getNodes().size();
  }

  @Override
  public Optional<ProcessHandle> findProcess(int nodeId) throws IOException {
    return getCluster().findProcess(nodeId);
  }

  @Override
  public String getHttpUrl(int nodeId) throws IOException {
    return getCluster().getNode(nodeId).httpUrl();
  }

  @Override
  public Path getDataDirectory(int nodeId) throws IOException {
    return Path.of(getCluster().getNode(nodeId).dataDir());
  }

  @Override
  public String startSidecar() {
    try {
      String url = getHttpUrl(1);
      Sidecar sidecar =
          new Sidecar(
              FreshpipeClient.builder().bootstrap(url).credentials(readAdminCredentials()),
              url,
              0,
              null);
      sidecars.add(sidecar);
      return "http://127.0.0.1:" + sidecar.getPort();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void killNode(int nodeId) throws IOException {
    getCluster().killNode(nodeId);
  }

  @Override
  public void startNode(int nodeId) throws IOException {
    runUnlessClosed(() -> getCluster().startNode(nodeId));
    getCluster().waitUntilReady(nodeId);
  }

  @Override
  public void pauseNode(int nodeId) throws IOException {
    getCluster().pauseNode(nodeId);
  }

  @Override
  public void resumeNode(int nodeId) throws IOException {
    getCluster().resumeNode(nodeId);
  }

  @Override
  public void close() {
    lock.writeLock().lock();
    try {
      if (!closed) {
        closed = true;
        sidecars.forEach(Sidecar::close);
        if (cluster != null) {
          getCluster().killAllNodes();
        }
        if (temporary) {
          Directories.deleteTree(directory);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      lock.writeLock().unlock();
    }
  }
}
