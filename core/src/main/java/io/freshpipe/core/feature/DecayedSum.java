package io.freshpipe.core.feature;

import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.FieldType;
import java.util.Map;

/** The state of {@code decayed_sum}: each bucket's sum, as of its newest event. */
final class DecayedSum extends BucketedSection<DecayedSum.State> {
  private static final int STATE_BYTES = 32;

  /** {@code offsetMillis} is the time of the newest event, from the start of the bucket. */
  static final class State {
    private long offsetMillis;
    private double sum;
  }

  private final double decayPerMilli;

  DecayedSum(Input input, Window window, long halfLifeMillis) {
    super(input, window);
    decayPerMilli = StrictMath.log(0.5) / halfLifeMillis;
  }

  double computeSum(long time) {
    double sum = 0;
    for (Map.Entry<Long, State> entry :
        statesByBucket.tailMap(window.computeFirstBucket(time)).entrySet()) {
      State state = entry.getValue();
      sum +=
          decayValue(
              state.sum, time - entry.getKey() * window.resolutionMillis() - state.offsetMillis);
    }
    return sum;
  }

  @Override
  void addUpdate(long bucket, State state, Updates updates, int index) {
    long bits = updates.values[input.valueIndex()][index];
    double value = input.type() == FieldType.LONG ? (double) bits : Double.longBitsToDouble(bits);
    long offsetMillis =
        Updates.extractEventTime(updates.ranks[index]) - bucket * window.resolutionMillis();
    if (offsetMillis > state.offsetMillis) {
      state.sum = decayValue(state.sum, offsetMillis - state.offsetMillis) + value;
      state.offsetMillis = offsetMillis;
    } else {
      state.sum += decayValue(value, state.offsetMillis - offsetMillis);
    }
  }

  /** A weight that underflows or overflows must not turn an infinity or a zero into NaN. */
  private double decayValue(double value, long ageMillis) {
    return value == 0 || Double.isInfinite(value)
        ? value
        : value * StrictMath.exp(decayPerMilli * ageMillis);
  }

  @Override
  State createState() {
    return new State();
  }

  @Override
  void writeState(State state, ByteWriter output) {
    output.writeVarLong(state.offsetMillis);
    ValueCodec.writeShortDouble(Double.doubleToLongBits(state.sum), output);
  }

  @Override
  void readState(State state, ByteReader source) {
    state.offsetMillis = source.readVarLong();
    state.sum = Double.longBitsToDouble(ValueCodec.readShortDouble(source));
  }

  @Override
  long estimateStateBytes(State state) {
    return STATE_BYTES;
  }
}
