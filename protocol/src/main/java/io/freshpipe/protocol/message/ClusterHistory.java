package io.freshpipe.protocol.message;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The ids under which a cluster has run. After a full stop, the metadata leader adds one before any
 * write or command takes effect. A backup is cold, so all that a restore discards was done under an
 * id that the restored list lacks. See journal/history-id.md.
 *
 * @param ids oldest first
 * @param firstValidVersion events that were acknowledged under an id from before this metadata
 *     version may be lost
 */
public record ClusterHistory(List<HistoryId> ids, long firstValidVersion) {
  public static final ClusterHistory INITIAL = new ClusterHistory();

  /** The holder of an evicted id is refused like that of a discarded one. */
  private static final int MAX_ID_COUNT = 256;

  public ClusterHistory {
    ids = List.copyOf(ids);
  }

  /** Creates the history of a new cluster, or of stored metadata from before release 0.3.0. */
  public ClusterHistory() {
    this(List.of(HistoryId.INITIAL), 0);
  }

  static ClusterHistory readFrom(ByteReader reader) {
    return new ClusterHistory(
        reader.readList(() -> HistoryId.readFrom(reader)), reader.readVarLong());
  }

  void writeTo(ByteWriter writer) {
    writer.writeList(ids, id -> id.writeTo(writer));
    writer.writeVarLong(firstValidVersion);
  }

  public HistoryId getCurrentId() {
    return ids.get(ids.size() - 1);
  }

  public boolean containsId(HistoryId id) {
    return ids.lastIndexOf(id) >= 0;
  }

  /** Returns whether the cluster has every event that was acknowledged under {@code id}. */
  public boolean isValid(HistoryId id) {
    return id.metadataVersion() >= firstValidVersion && containsId(id);
  }

  /**
   * Returns whether metadata with {@code version} and the current id {@code id} is of this history.
   */
  public boolean containsVersion(long version, HistoryId id) {
    int index = ids.lastIndexOf(id);
    return index >= 0 && (index == ids.size() - 1 || ids.get(index + 1).followsVersion(version));
  }

  /** Adds {@code id}. With {@code invalidatesEarlierIds}, each earlier session is refused once. */
  public ClusterHistory withId(HistoryId id, boolean invalidatesEarlierIds) {
    List<HistoryId> newIds = new ArrayList<>(ids);
    newIds.add(id);
    return new ClusterHistory(
        newIds.subList(Math.max(0, newIds.size() - MAX_ID_COUNT), newIds.size()),
        invalidatesEarlierIds ? id.metadataVersion() : firstValidVersion);
  }
}
