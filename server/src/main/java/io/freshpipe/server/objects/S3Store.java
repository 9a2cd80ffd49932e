package io.freshpipe.server.objects;

import io.freshpipe.core.runtime.FileStore;
import io.freshpipe.core.runtime.ObjectStore;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.server.config.ObjectStoreConfig;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** An {@link ObjectStore} under a prefix of an S3 bucket. */
final class S3Store implements ObjectStore {
  /** S3's minimum for every part but the last. */
  private static final int PART_BYTES = 5 << 20;

  /** Leaves connections to uploads and replays while a backup command runs. */
  private static final int MAX_CONNECTION_COUNT = 2 * ConcurrentRequests.MAX_REQUEST_COUNT;

  private static final int RANGE_NOT_SATISFIABLE = 416;
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

  /** After a call without an answer, others fail at once for this long, so that queues drain. */
  private static final long FAST_FAILURE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long IDENTITY_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final S3Client client;
  private final String bucket;
  private final String prefix;
  private volatile @Nullable Outage outage;

  private record Outage(SdkClientException cause, long startNanos) {}

  S3Store(ObjectStoreConfig config) {
    bucket = config.url().getAuthority();
    prefix = (config.url().getPath().replaceAll("/$", "") + "/").substring(1);
    Path credentialsFile = config.credentialsFile();
    client =
        S3Client.builder()
            .defaultsMode(DefaultsMode.STANDARD)
            .region(Region.of(config.region()))
            .credentialsProvider(
                credentialsFile == null
                    ? DefaultCredentialsProvider.builder().build()
                    : StaticCredentialsProvider.create(
                        ObjectStoreConfig.readCredentials(credentialsFile)))
            .endpointOverride(config.endpoint())
            .forcePathStyle(config.endpoint() != null)
            // Every object has its own checksums, and not every server supports S3's.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .httpClientBuilder(
                Apache5HttpClient.builder()
                    .maxConnections(MAX_CONNECTION_COUNT)
                    .connectionTimeout(CONNECT_TIMEOUT)
                    .socketTimeout(READ_TIMEOUT))
            .overrideConfiguration(overrides -> overrides.apiCallTimeout(CALL_TIMEOUT))
            .build();
  }

  @Override
  public List<FileStore.FileInfo> listObjects(String directory) throws IOException {
    return sendRequest(
        directory,
        () ->
            client
                .listObjectsV2Paginator(
                    request -> request.bucket(bucket).prefix(prefix + directory + "/"))
                .contents()
                .stream()
                .map(
                    object ->
                        new FileStore.FileInfo(
                            object.key().substring(prefix.length()), object.size()))
                .toList());
  }

  @Override
  public byte[] readRange(String key, long position, int maxLength) throws IOException {
    String range = "bytes=" + position + "-" + (position + maxLength - 1);
    return sendRequest(
        key,
        () -> {
          try {
            return client
                .getObjectAsBytes(request -> request.bucket(bucket).key(prefix + key).range(range))
                .asByteArrayUnsafe();
          } catch (S3Exception e) {
            if (e.statusCode() == RANGE_NOT_SATISFIABLE) {
              return new byte[0];
            }
            throw e;
          }
        });
  }

  @Override
  public FileStore.Writer createObject(String key) {
    return new Upload(key);
  }

  @Override
  public void deleteObject(String key) throws IOException {
    sendRequest(
        key, () -> client.deleteObject(request -> request.bucket(bucket).key(prefix + key)));
  }

  /** The bucket and prefix are fixed, and a check costs a request. */
  @Override
  public long getIdentityCheckIntervalNanos() {
    return IDENTITY_CHECK_INTERVAL_NANOS;
  }

  private <T> T sendRequest(String key, Supplier<T> call) throws IOException {
    Outage lastOutage = outage;
    if (lastOutage != null && System.nanoTime() - lastOutage.startNanos() < FAST_FAILURE_NANOS) {
      throw createFailure(key, lastOutage.cause());
    }
    try {
      return call.get();
    } catch (NoSuchKeyException _) {
      throw new MissingObjectException(key);
    } catch (SdkClientException e) {
      outage = new Outage(e, System.nanoTime());
      throw createFailure(key, e);
    } catch (SdkException | UncheckedIOException e) {
      throw createFailure(key, e);
    }
  }

  private IOException createFailure(String key, RuntimeException cause) {
    return new IOException(
        "s3://" + bucket + "/" + prefix + key + ": " + cause.getMessage(), cause);
  }

  /** One request for a small object, and otherwise a multipart upload. */
  private final class Upload implements FileStore.Writer {
    private final String key;
    private final ByteWriter buffer = new ByteWriter();
    private final List<CompletedPart> parts = new ArrayList<>();
    private @Nullable String uploadId;

    Upload(String key) {
      this.key = key;
    }

    @Override
    public void write(byte[] source, int start, int length) throws IOException {
      if (buffer.getSize() >= PART_BYTES) {
        uploadPart();
      }
      buffer.writeRaw(source, start, length);
    }

    @Override
    public void publish() throws IOException {
      if (uploadId == null) {
        sendRequest(
            key,
            () ->
                client.putObject(
                    request -> request.bucket(bucket).key(prefix + key), createBody()));
        return;
      }
      uploadPart();
      sendRequest(
          key,
          () ->
              client.completeMultipartUpload(
                  request ->
                      request
                          .bucket(bucket)
                          .key(prefix + key)
                          .uploadId(uploadId)
                          .multipartUpload(upload -> upload.parts(parts))));
      uploadId = null;
    }

    @Override
    public void close() throws IOException {
      if (uploadId != null) {
        sendRequest(
            key,
            () ->
                client.abortMultipartUpload(
                    request -> request.bucket(bucket).key(prefix + key).uploadId(uploadId)));
      }
    }

    private void uploadPart() throws IOException {
      if (uploadId == null) {
        uploadId =
            sendRequest(
                    key,
                    () ->
                        client.createMultipartUpload(
                            request -> request.bucket(bucket).key(prefix + key)))
                .uploadId();
      }
      int partNumber = parts.size() + 1;
      String entityTag =
          sendRequest(
                  key,
                  () ->
                      client.uploadPart(
                          request ->
                              request
                                  .bucket(bucket)
                                  .key(prefix + key)
                                  .uploadId(uploadId)
                                  .partNumber(partNumber),
                          createBody()))
              .eTag();
      parts.add(CompletedPart.builder().partNumber(partNumber).eTag(entityTag).build());
      buffer.truncate(0);
    }

    private RequestBody createBody() {
      return RequestBody.fromContentProvider(
          () -> new ByteArrayInputStream(buffer.getArray(), 0, buffer.getSize()),
          buffer.getSize(),
          "application/octet-stream");
    }
  }
}
