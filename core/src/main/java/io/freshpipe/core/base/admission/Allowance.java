package io.freshpipe.core.base.admission;

/**
 * The rates at which a class of background work may use resources.
 *
 * @param workers CPU seconds of workers for each second
 * @param bytesPerSecond bytes read or written, on the disk and from peers
 */
public record Allowance(double workers, double bytesPerSecond) {
  static final Allowance NONE = new Allowance(0, 0);
  static final Allowance UNLIMITED = new Allowance(1e6, 1e15);

  Allowance scale(double factor) {
    return new Allowance(workers * factor, bytesPerSecond * factor);
  }

  Allowance limitTo(Allowance maximum) {
    return new Allowance(
        Math.min(workers, maximum.workers), Math.min(bytesPerSecond, maximum.bytesPerSecond));
  }

  Allowance raiseTo(Allowance minimum) {
    return new Allowance(
        Math.max(workers, minimum.workers), Math.max(bytesPerSecond, minimum.bytesPerSecond));
  }
}
