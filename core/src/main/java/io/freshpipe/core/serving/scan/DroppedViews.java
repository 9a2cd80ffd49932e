package io.freshpipe.core.serving.scan;

import io.freshpipe.core.compute.feature.ViewProgram;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.Catalog;
import io.freshpipe.protocol.catalog.CatalogCodec;
import io.freshpipe.protocol.catalog.ViewDefinition;
import io.freshpipe.protocol.catalog.ViewEntry;
import io.freshpipe.protocol.catalog.ViewState;
import io.freshpipe.protocol.scan.ScanQuery;
import io.freshpipe.protocol.scan.ScanRow;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Lets an explanation use a view version that has been dropped. */
final class DroppedViews {
  private DroppedViews() {}

  /** Answers a {@link ScanQuery.Kind#DROPPED_VIEW} query. */
  static PartitionScan.Page findDefinition(ScanQuery query, Catalog catalog) {
    ViewDefinition view =
        catalog.findDroppedView(
            each ->
                each.version() == query.evaluatedAt()
                    && query.keys().equals(List.of(new ScanQuery.Key(each.name()))));
    ByteWriter rows = new ByteWriter();
    if (view != null) {
      new ScanRow(CatalogCodec.encodeDefinition(view), 0, 0, List.of()).writeTo(rows);
    }
    return new PartitionScan.Page(rows.toByteArray(), new byte[0], true);
  }

  /** Returns {@code snapshot} with the dropped version that an explanation selects, if any. */
  static ReplicaSnapshot addViews(ScanQuery query, ReplicaSnapshot snapshot) {
    ViewDefinition view =
        query.kind() == ScanQuery.Kind.EXPLANATION
            ? snapshot.catalog().findDroppedView(each -> query.viewIds().equals(List.of(each.id())))
            : null;
    if (view == null) {
      return snapshot;
    }
    // Another version can still use a group with this id, which has only some of the features.
    Catalog catalog =
        snapshot
            .catalog()
            .withViews(
                List.of(new ViewEntry(view, ViewState.READY, false, 0, null)),
                List.of(),
                snapshot.catalog().nextViewId());
    ViewProgram program =
        ViewProgram.compile(
            Objects.requireNonNull(catalog.findGroup(view.id())).definition(), catalog);
    return new ReplicaSnapshot(
        snapshot.ranges(),
        snapshot.tail(),
        snapshot.offset(),
        snapshot.release(),
        catalog,
        Map.of(view.id(), program),
        snapshot.keys());
  }
}
