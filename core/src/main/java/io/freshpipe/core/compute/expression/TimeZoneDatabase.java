package io.freshpipe.core.compute.expression;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.ByteWriter;
import io.freshpipe.protocol.catalog.TimeZoneRules;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneOffsetTransitionRule;
import java.time.zone.ZoneOffsetTransitionRule.TimeDefinition;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/** The offsets of all time zones: those of this JDK, or of a {@link TimeZoneRules}. Immutable. */
public final class TimeZoneDatabase {
  private static final LoadingCache<String, TimeZoneDatabase> DECODED =
      Caffeine.newBuilder().maximumSize(4).executor(Runnable::run).build(TimeZoneDatabase::decode);

  private final Map<String, ZoneRules> rulesByLowercaseName;

  /** Loads the JDK's rules at their first use. */
  private static final class JdkHolder {
    static final TimeZoneDatabase DATABASE =
        new TimeZoneDatabase(
            ZoneRulesProvider.getAvailableZoneIds().stream()
                .collect(
                    Collectors.toMap(
                        id -> id.toLowerCase(Locale.ROOT),
                        id -> ZoneRulesProvider.getRules(id, false))));
  }

  public TimeZoneDatabase(Map<String, ZoneRules> rulesByLowercaseName) {
    this.rulesByLowercaseName = Map.copyOf(rulesByLowercaseName);
  }

  /** Returns the database of {@code rules}, or that of this JDK for null. */
  public static TimeZoneDatabase load(@Nullable TimeZoneRules rules) {
    return rules == null ? JdkHolder.DATABASE : DECODED.get(rules.data());
  }

  /** Returns the IANA release of this JDK's rules. */
  public static String getJdkVersion() {
    return ZoneRulesProvider.getVersions("UTC").lastKey();
  }

  /** Ignores the case of {@code name}. */
  public @Nullable ZoneRules findRules(String name) {
    return rulesByLowercaseName.get(name.toLowerCase(Locale.ROOT));
  }

  /** Returns the {@link TimeZoneRules#data}. It omits standard offsets, which no function uses. */
  public String encode() {
    Map<ZoneRules, List<String>> namesByRules = new LinkedHashMap<>();
    new TreeMap<>(rulesByLowercaseName)
        .forEach(
            (name, rules) -> namesByRules.computeIfAbsent(rules, _ -> new ArrayList<>()).add(name));
    ByteWriter output = new ByteWriter();
    namesByRules.forEach(
        (rules, names) -> {
          output.writeList(names, output::writeString);
          writeRules(rules, output);
        });
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (OutputStream deflater = new DeflaterOutputStream(compressed)) {
      deflater.write(output.toByteArray());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Base64.getEncoder().encodeToString(compressed.toByteArray());
  }

  private static TimeZoneDatabase decode(String data) {
    try (InputStream inflater =
        new InflaterInputStream(new ByteArrayInputStream(Base64.getDecoder().decode(data)))) {
      ByteReader input = new ByteReader(inflater.readAllBytes());
      Map<String, ZoneRules> rulesByName = new HashMap<>();
      while (input.hasRemaining()) {
        List<String> names = input.readList(input::readString);
        ZoneRules rules = readRules(input);
        names.forEach(name -> rulesByName.put(name, rules));
      }
      return new TimeZoneDatabase(rulesByName);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void writeRules(ZoneRules rules, ByteWriter output) {
    List<ZoneOffsetTransition> transitions = rules.getTransitions();
    writeOffset(
        transitions.isEmpty()
            ? rules.getOffset(Instant.EPOCH)
            : transitions.getFirst().getOffsetBefore(),
        output);
    output.writeVarLong(transitions.size());
    long previousSecond = 0;
    for (ZoneOffsetTransition transition : transitions) {
      output.writeSignedVarLong(transition.toEpochSecond() - previousSecond);
      writeOffset(transition.getOffsetAfter(), output);
      previousSecond = transition.toEpochSecond();
    }
    output.writeList(rules.getTransitionRules(), rule -> writeYearlyRule(rule, output));
  }

  private static ZoneRules readRules(ByteReader input) {
    ZoneOffset firstOffset = readOffset(input);
    List<ZoneOffsetTransition> transitions = new ArrayList<>();
    ZoneOffset offset = firstOffset;
    long second = 0;
    for (int count = input.readVarInt(); count > 0; count--) {
      second += input.readSignedVarLong();
      transitions.add(
          ZoneOffsetTransition.of(
              LocalDateTime.ofEpochSecond(second, 0, offset), offset, readOffset(input)));
      offset = transitions.getLast().getOffsetAfter();
    }
    return ZoneRules.of(
        firstOffset,
        firstOffset,
        List.of(),
        transitions,
        input.readList(() -> readYearlyRule(input)));
  }

  private static void writeYearlyRule(ZoneOffsetTransitionRule rule, ByteWriter output) {
    output.writeByte(rule.getMonth().getValue());
    output.writeSignedVarLong(rule.getDayOfMonthIndicator());
    output.writeByte(rule.getDayOfWeek() == null ? 0 : rule.getDayOfWeek().getValue());
    output.writeVarLong(rule.getLocalTime().toSecondOfDay());
    output.writeBoolean(rule.isMidnightEndOfDay());
    output.writeString(rule.getTimeDefinition().name());
    writeOffset(rule.getStandardOffset(), output);
    writeOffset(rule.getOffsetBefore(), output);
    writeOffset(rule.getOffsetAfter(), output);
  }

  private static ZoneOffsetTransitionRule readYearlyRule(ByteReader input) {
    Month month = Month.of(input.readByte());
    int dayOfMonth = (int) input.readSignedVarLong();
    int dayOfWeek = input.readByte();
    return ZoneOffsetTransitionRule.of(
        month,
        dayOfMonth,
        dayOfWeek == 0 ? null : DayOfWeek.of(dayOfWeek),
        LocalTime.ofSecondOfDay(input.readVarLong()),
        input.readBoolean(),
        TimeDefinition.valueOf(input.readString()),
        readOffset(input),
        readOffset(input),
        readOffset(input));
  }

  private static void writeOffset(ZoneOffset offset, ByteWriter output) {
    output.writeSignedVarLong(offset.getTotalSeconds());
  }

  private static ZoneOffset readOffset(ByteReader input) {
    return ZoneOffset.ofTotalSeconds((int) input.readSignedVarLong());
  }
}
