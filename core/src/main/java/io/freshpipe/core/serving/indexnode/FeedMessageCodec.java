package io.freshpipe.core.serving.indexnode;

import io.freshpipe.core.base.freshness.IndexedWatermark;
import io.freshpipe.core.base.freshness.Watermark;
import io.freshpipe.core.compute.feature.UpdateBatch;
import io.freshpipe.core.serving.index.ErasedRowSource;
import io.freshpipe.core.serving.index.IndexBatch;
import io.freshpipe.core.serving.index.UpdateBatchPool;
import io.freshpipe.core.serving.indexnode.FeedMessage.Acknowledgment;
import io.freshpipe.core.serving.indexnode.FeedMessage.BaseRequest;
import io.freshpipe.core.serving.indexnode.FeedMessage.BaseStatus;
import io.freshpipe.core.serving.indexnode.FeedMessage.Batch;
import io.freshpipe.core.serving.indexnode.FeedMessage.CatchUp;
import io.freshpipe.core.serving.indexnode.FeedMessage.Delivery;
import io.freshpipe.core.serving.indexnode.FeedMessage.JoiningView;
import io.freshpipe.core.serving.indexnode.FeedMessage.Payload;
import io.freshpipe.core.serving.indexnode.FeedMessage.Position;
import io.freshpipe.core.serving.indexnode.FeedMessage.Progress;
import io.freshpipe.core.serving.indexnode.FeedMessage.ProofRequest;
import io.freshpipe.core.serving.indexnode.FeedMessage.Restart;
import io.freshpipe.core.serving.indexnode.FeedMessage.Subscribe;
import io.freshpipe.core.serving.indexnode.FeedMessage.ViewBehind;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.MalformedDataException;
import java.util.List;
import java.util.Objects;

/**
 * The wire format of {@link FeedMessage}: a type byte, then the components in record order. The
 * peer frame carries the format version.
 */
public final class FeedMessageCodec {
  private static final int SUBSCRIBE = 1;
  private static final int PROGRESS = 2;
  private static final int PROOF_REQUEST = 3;
  private static final int BASE_REQUEST = 4;
  private static final int BASE_STATUS = 5;
  private static final int DELIVERY = 6;
  private static final int ERASED_ROW_REQUEST = 7;
  private static final int ERASED_ROW = 8;

  private static final int BATCH = 1;
  private static final int CATCH_UP = 2;
  private static final int VIEW_BEHIND = 3;
  private static final int RESTART = 4;

  private FeedMessageCodec() {}

  static void writeMessage(FeedMessage message, ByteWriter output) {
    switch (message) {
      case Subscribe subscribe -> {
        writeFields(output, SUBSCRIBE, subscribe.partition(), subscribe.subscriptionId());
        writePosition(subscribe.position(), output);
        output.writeList(subscribe.attachedViewIds(), viewId -> output.writeVarLong(viewId));
        writeOffsets(subscribe.laggingViews(), output);
        writeOffsets(subscribe.joiningViews(), output);
      }
      case Progress progress -> {
        writeFields(output, PROGRESS, progress.delayNanos());
        output.writeList(
            progress.acknowledgments(),
            each -> writeFields(output, each.partition(), each.committedIndex()));
      }
      case FeedMessage.ErasedRowRequest(
              int partition,
              long requestId,
              ErasedRowSource.Query query) -> {
        writeFields(output, ERASED_ROW_REQUEST, partition, requestId, query.groupId());
        output.writeBytes(query.key());
        output.writeBytes(query.rowKey());
        writeFields(output, query.erasureTime(), query.offset());
        output.writeSignedVarLong(query.evictionTime());
      }
      case FeedMessage.ErasedRow row -> {
        writeFields(output, ERASED_ROW, row.partition(), row.requestId());
        output.writeBytes(row.state());
      }
      case ProofRequest request -> writeFields(output, PROOF_REQUEST, request.partition());
      case BaseRequest request -> {
        writeFields(output, BASE_REQUEST, request.partition(), request.viewId());
        output.writeBoolean(request.hasLoadFailed());
        output.writeBoolean(request.isWaitingForSpace());
      }
      case BaseStatus(int partition, int viewId, BaseOffer offer) -> {
        writeFields(output, BASE_STATUS, partition, viewId);
        output.writeSignedVarLong(offer.offset());
        writeFields(output, offer.foldedCount(), offer.totalCount());
        output.writeString(Objects.requireNonNullElse(offer.throttleReason(), ""));
      }
      case Delivery(int partition, long subscriptionId, long sequence, Payload payload) -> {
        writeFields(output, DELIVERY, partition, subscriptionId, sequence);
        writePayload(payload, output);
      }
    }
  }

  /** Reads one message. Its update batches come from {@code pool}. */
  public static FeedMessage readMessage(ByteReader input, UpdateBatchPool pool) {
    int type = input.readVarInt();
    return switch (type) {
      case SUBSCRIBE ->
          new Subscribe(
              input.readVarInt(),
              input.readVarLong(),
              readPosition(input),
              input.readList(input::readVarInt),
              readOffsets(input),
              readOffsets(input));
      case PROGRESS ->
          new Progress(
              input.readVarLong(),
              input.readList(() -> new Acknowledgment(input.readVarInt(), input.readVarLong())));
      case ERASED_ROW_REQUEST ->
          new FeedMessage.ErasedRowRequest(
              input.readVarInt(),
              input.readVarLong(),
              new ErasedRowSource.Query(
                  input.readVarInt(),
                  input.readBytes(),
                  input.readBytes(),
                  input.readVarLong(),
                  input.readVarLong(),
                  input.readSignedVarLong()));
      case ERASED_ROW ->
          new FeedMessage.ErasedRow(input.readVarInt(), input.readVarLong(), input.readBytes());
      case PROOF_REQUEST -> new ProofRequest(input.readVarInt());
      case BASE_REQUEST ->
          new BaseRequest(
              input.readVarInt(), input.readVarInt(), input.readBoolean(), input.readBoolean());
      case BASE_STATUS -> new BaseStatus(input.readVarInt(), input.readVarInt(), readOffer(input));
      case DELIVERY ->
          new Delivery(
              input.readVarInt(),
              input.readVarLong(),
              input.readVarLong(),
              readPayload(input, pool));
      default -> throw new MalformedDataException("unknown feed message type " + type);
    };
  }

  private static void writePayload(Payload payload, ByteWriter output) {
    switch (payload) {
      case Batch batch -> {
        writeFields(output, BATCH);
        writePosition(batch.position(), output);
        // The log's watermark is usually equal to the batch's, so each difference takes one byte.
        Watermark base = batch.position().mark().watermark();
        output.writeSignedVarLong(batch.logWatermark().offset() - base.offset());
        output.writeSignedVarLong(batch.logWatermark().logAppendTime() - base.logAppendTime());
        output.writeSignedVarLong(batch.logWatermark().proofNanos() - base.proofNanos());
        writeFields(output, batch.leaderId(), batch.minPartitionCount(), batch.recordCount());
        output.writeList(
            batch.views(),
            view -> {
              output.writeVarLong(view.viewId());
              view.updates().writeTo(output);
            });
        writeOffsets(batch.laggingViews(), output);
      }
      case CatchUp catchUp -> {
        writeFields(output, CATCH_UP, catchUp.viewId(), catchUp.offset(), catchUp.inputCount());
        output.writeBoolean(catchUp.isJoined());
        catchUp.updates().writeTo(output);
      }
      case ViewBehind behind -> writeFields(output, VIEW_BEHIND, behind.viewId());
      case Restart restart -> {
        writeFields(output, RESTART);
        writePosition(restart.position(), output);
      }
    }
  }

  private static Payload readPayload(ByteReader input, UpdateBatchPool pool) {
    int type = input.readVarInt();
    return switch (type) {
      case BATCH -> readBatch(input, pool);
      case CATCH_UP ->
          new CatchUp(
              input.readVarInt(),
              input.readVarLong(),
              input.readVarInt(),
              input.readBoolean(),
              readUpdates(input, pool));
      case VIEW_BEHIND -> new ViewBehind(input.readVarInt());
      case RESTART -> new Restart(readPosition(input));
      default -> throw new MalformedDataException("unknown feed payload type " + type);
    };
  }

  private static Batch readBatch(ByteReader input, UpdateBatchPool pool) {
    Position position = readPosition(input);
    Watermark base = position.mark().watermark();
    return new Batch(
        position,
        new Watermark(
            base.offset() + input.readSignedVarLong(),
            base.logAppendTime() + input.readSignedVarLong(),
            base.proofNanos() + input.readSignedVarLong()),
        input.readVarInt(),
        input.readVarInt(),
        input.readVarInt(),
        input.readList(
            () -> new IndexBatch.ViewUpdates(input.readVarInt(), readUpdates(input, pool))),
        readOffsets(input));
  }

  private static void writeOffsets(List<JoiningView> views, ByteWriter output) {
    output.writeList(views, view -> writeFields(output, view.viewId(), view.offset()));
  }

  private static List<JoiningView> readOffsets(ByteReader input) {
    return input.readList(() -> new JoiningView(input.readVarInt(), input.readVarLong()));
  }

  private static UpdateBatch readUpdates(ByteReader input, UpdateBatchPool pool) {
    UpdateBatch updates = pool.takeBatch();
    updates.readFrom(input);
    return updates;
  }

  private static BaseOffer readOffer(ByteReader input) {
    long offset = input.readSignedVarLong();
    long foldedCount = input.readVarLong();
    long totalCount = input.readVarLong();
    String throttleReason = input.readString();
    return new BaseOffer(
        offset, foldedCount, totalCount, throttleReason.isEmpty() ? null : throttleReason);
  }

  private static void writePosition(Position position, ByteWriter output) {
    IndexedWatermark mark = position.mark();
    writeFields(
        output,
        mark.index(),
        mark.getOffset(),
        mark.getLogAppendTime(),
        mark.watermark().proofNanos(),
        position.term());
  }

  private static Position readPosition(ByteReader input) {
    return new Position(
        new IndexedWatermark(
            input.readVarLong(),
            new Watermark(input.readVarLong(), input.readVarLong(), input.readVarLong())),
        input.readVarLong());
  }

  private static void writeFields(ByteWriter output, long... values) {
    for (long value : values) {
      output.writeVarLong(value);
    }
  }
}
