package io.freshpipe.server.objects;

import io.freshpipe.core.base.runtime.FileStore;
import io.freshpipe.core.base.runtime.ObjectStore;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.server.config.ObjectStoreConfig;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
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
import software.amazon.awssdk.services.s3.model.DeleteMarkerEntry;
import software.amazon.awssdk.services.s3.model.DeleteObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectVersion;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;

/** An {@link ObjectStore} under a prefix of an S3 bucket. */
final class S3Store implements ObjectStore {
  /** S3's minimum for every part but the last. Some servers require those to be equal. */
  private static final int PART_BYTES = 5 << 20;

  /** Leaves connections to uploads and replays while a backup command runs. */
  private static final int MAX_CONNECTION_COUNT = 2 * ConcurrentRequests.MAX_REQUEST_COUNT;

  private static final int RANGE_NOT_SATISFIABLE = 416;
  private static final Set<Integer> UNSUPPORTED_STATUS_CODES = Set.of(400, 403, 404, 405, 501);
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
  // Whether an answer has shown that the bucket has versioning, or once had it.
  private volatile boolean isVersioned;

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
            // Not every server supports the SDK's default checksums.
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
    sendDeletion(key, null);
  }

  /** A bucket without versioning needs no permission for this, and its server no support. */
  @Override
  public List<Version> listNoncurrentVersions(String directory) throws IOException {
    return sendRequest(
        directory,
        () -> {
          try {
            return listVersions(directory);
          } catch (S3Exception e) {
            if (!isVersioned && UNSUPPORTED_STATUS_CODES.contains(e.statusCode())) {
              return List.of();
            }
            throw e;
          }
        });
  }

  @Override
  public void deleteVersion(Version version) throws IOException {
    sendDeletion(version.key(), version.id());
  }

  /** A key's delete markers follow its contents, which their deletion would make current. */
  private List<Version> listVersions(String directory) {
    List<ObjectVersion> contents = new ArrayList<>();
    Map<String, Set<String>> idsByKey = new LinkedHashMap<>();
    List<DeleteMarkerEntry> markers = new ArrayList<>();
    for (ListObjectVersionsResponse page :
        client.listObjectVersionsPaginator(
            request -> request.bucket(bucket).prefix(prefix + directory + "/"))) {
      contents.addAll(page.versions());
      markers.addAll(page.deleteMarkers());
    }
    // SeaweedFS calls an object from before the bucket's versioning current, even under a marker.
    Set<String> deletedKeys =
        markers.stream()
            .filter(marker -> Boolean.TRUE.equals(marker.isLatest()))
            .map(DeleteMarkerEntry::key)
            .collect(Collectors.toSet());
    contents.removeIf(
        version ->
            !Boolean.FALSE.equals(version.isLatest()) && !deletedKeys.contains(version.key()));
    contents.sort(
        Comparator.comparing(
            ObjectVersion::lastModified, Comparator.nullsFirst(Comparator.naturalOrder())));
    BiConsumer<String, String> addId =
        (key, id) ->
            idsByKey
                .computeIfAbsent(key.substring(prefix.length()), _ -> new LinkedHashSet<>())
                // A request without an id would delete the current object.
                .add(Objects.requireNonNullElse(id, "null"));
    contents.forEach(version -> addId.accept(version.key(), version.versionId()));
    markers.forEach(marker -> addId.accept(marker.key(), marker.versionId()));
    List<Version> versions = new ArrayList<>();
    idsByKey.forEach((key, ids) -> ids.forEach(id -> versions.add(new Version(key, id))));
    return versions;
  }

  private void sendDeletion(String key, @Nullable String versionId) throws IOException {
    try {
      DeleteObjectResponse response =
          sendRequest(
              key,
              () ->
                  client.deleteObject(
                      request -> request.bucket(bucket).key(prefix + key).versionId(versionId)));
      if (Boolean.TRUE.equals(response.deleteMarker())) {
        isVersioned = true;
      }
    } catch (MissingObjectException _) {
      // Google Cloud Storage answers so for an absent object, also in the SDK's own retry.
    }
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
      for (int end = start + length, position = start; position < end; ) {
        if (buffer.getSize() == PART_BYTES) {
          uploadPart();
        }
        int byteCount = Math.min(end - position, PART_BYTES - buffer.getSize());
        buffer.writeRaw(source, position, byteCount);
        position += byteCount;
      }
    }

    @Override
    public void publish() throws IOException {
      if (uploadId == null) {
        PutObjectResponse response =
            sendRequest(
                key,
                () ->
                    client.putObject(
                        request ->
                            request.bucket(bucket).key(prefix + key).contentMD5(hashBuffer()),
                        createBody()));
        if (response.versionId() != null && !response.versionId().equals("null")) {
          isVersioned = true;
        }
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
                                  .partNumber(partNumber)
                                  .contentMD5(hashBuffer()),
                          createBody()))
              .eTag();
      parts.add(CompletedPart.builder().partNumber(partNumber).eTag(entityTag).build());
      buffer.truncate(0);
    }

    /** Object Lock requires a checksum, and every server supports this one. */
    private String hashBuffer() {
      try {
        return Md5Utils.md5AsBase64(
            new ByteArrayInputStream(buffer.getArray(), 0, buffer.getSize()));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private RequestBody createBody() {
      return RequestBody.fromContentProvider(
          () -> new ByteArrayInputStream(buffer.getArray(), 0, buffer.getSize()),
          buffer.getSize(),
          "application/octet-stream");
    }
  }
}
