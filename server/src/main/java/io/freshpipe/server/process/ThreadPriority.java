package io.freshpipe.server.process;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A thread's Linux scheduling attributes. None needs a privilege, and new threads inherit them.
 * journal/admission-control-law.md has the measurements.
 */
public enum ThreadPriority {
  /**
   * From Linux 6.12, a time slice below the default lets a thread pre-empt others when it wakes.
   */
  LIVE(Policy.OTHER, 0, 1_000_000),
  /** A normal share of the CPU, but it pre-empts no other thread when it wakes. */
  BATCH(Policy.BATCH, 0, 0),
  /** Like {@link #BATCH}, with a third of a normal share. */
  LOW(Policy.BATCH, 5, 0),
  /**
   * Only CPU time that no other thread uses. The kernel counts its CPU as idle when it places a
   * waking thread, which no nice value achieves.
   */
  IDLE(Policy.IDLE, 0, 0);

  private static final class Policy {
    static final int OTHER = 0;
    static final int BATCH = 3;
    static final int IDLE = 5;
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(ThreadPriority.class);

  /** The number of {@code sched_setattr}. That of {@code sched_getattr} is the next. */
  private static final Map<String, Long> SET_ATTRIBUTES_NUMBERS =
      Map.of("Linux amd64", 314L, "Linux aarch64", 274L);

  // The layout of struct sched_attr, version 0.
  private static final int ATTRIBUTES_BYTES = 48;
  private static final int POLICY_OFFSET = 4;
  private static final int NICE_OFFSET = 16;
  private static final int RUNTIME_OFFSET = 24;

  private static final long CURRENT_THREAD = 0;

  private final int policy;
  private final int niceIncrement;
  // 0 selects the kernel's default.
  private final long sliceNanos;

  ThreadPriority(int policy, int niceIncrement, long sliceNanos) {
    this.niceIncrement = niceIncrement;
    this.policy = policy;
    this.sliceNanos = sliceNanos;
  }

  /** Applies the attributes, or logs a warning if the system does not take them. */
  public void applyToCurrentThread() {
    applyToThread(CURRENT_THREAD, Thread.currentThread().getName());
  }

  /** Does the same for a thread of this process, which {@code threadId} names to the kernel. */
  void applyToThread(long threadId, String threadName) {
    if (!tryUpdateAttributes(threadId)) {
      LOGGER.warn(
          "Cannot give thread {} the priority {}; replay may add to the live latency",
          threadName,
          this);
    }
  }

  /**
   * Returns whether a thread of this process may return from {@link #IDLE}. That needs {@code
   * CAP_SYS_NICE}, or an {@code RLIMIT_NICE} that covers its nice value.
   */
  static boolean canLeaveIdle() {
    return CompletableFuture.supplyAsync(
            () ->
                IDLE.tryUpdateAttributes(CURRENT_THREAD)
                    && BATCH.tryUpdateAttributes(CURRENT_THREAD),
            Thread.ofPlatform().name("priority-probe")::start)
        .join();
  }

  private boolean tryUpdateAttributes(long threadId) {
    Long setNumber =
        SET_ATTRIBUTES_NUMBERS.get(
            System.getProperty("os.name") + " " + System.getProperty("os.arch"));
    if (setNumber == null) {
      return false;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      if (callKernel(setNumber + 1, threadId, attributes, ATTRIBUTES_BYTES) != 0) {
        return false;
      }
      // A live thread keeps the policy that the operator gave the process.
      if (policy != Policy.OTHER) {
        attributes.set(ValueLayout.JAVA_INT, POLICY_OFFSET, policy);
      }
      // The kernel limits the sum to its highest nice value.
      attributes.set(
          ValueLayout.JAVA_INT,
          NICE_OFFSET,
          attributes.get(ValueLayout.JAVA_INT, NICE_OFFSET) + niceIncrement);
      attributes.set(ValueLayout.JAVA_LONG, RUNTIME_OFFSET, sliceNanos);
      return callKernel(setNumber, threadId, attributes, 0) == 0;
    }
  }

  /** Makes a system call. The C library wraps these only from glibc 2.41. */
  private static long callKernel(
      long number, long threadId, MemorySegment attributes, long thirdArgument) {
    ValueLayout word = ValueLayout.JAVA_LONG;
    MethodHandle syscall =
        Libc.linkFunction(
            "syscall",
            FunctionDescriptor.of(word, word, word, ValueLayout.ADDRESS, word, word),
            Linker.Option.firstVariadicArg(1));
    try {
      return (long) syscall.invokeExact(number, threadId, attributes, thirdArgument, 0L);
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot make system call " + number, failure);
    }
  }
}
