package io.freshpipe.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshpipe.core.base.runtime.FileStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReadAheadTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void seekOrCloseAfterSequentialReadsNeverReturnsAnotherRequestsBytes(
      boolean isRemote, @TempDir Path root) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    byte[] contents = new byte[(3 << 20) + 5];
    random.nextBytes(contents);
    try (TestNode receiver = new TestNode(root, "test", 1, 0);
        TestNode source = new TestNode(root, "test", 2, 0)) {
      receiver.addPeer(2, source.peerPort);
      if (isRemote) {
        receiver.remotePeers.add(2);
      }
      try (FileStore.Writer writer = source.files.createFile("a/b")) {
        writer.write(contents, 0, contents.length);
        writer.publish();
      }
      for (int readCount = 0; readCount < 20; readCount++) {
        try (FileStore.Reader reader = receiver.remoteFiles.openFile(2, "a/b")) {
          int position = 0;
          for (int read = 0; read < readCount; read++) {
            position = random.nextInt(8) == 0 ? random.nextInt(contents.length) : position;
            byte[] actual =
                new byte[Math.min(random.nextInt(1_200_000), contents.length - position)];
            reader.readFully(position, actual, 0, actual.length);
            byte[] expected = Arrays.copyOfRange(contents, position, position + actual.length);
            assertThat(Arrays.mismatch(actual, expected)).isEqualTo(-1);
            position += actual.length;
          }
        }
      }
    }
  }
}
