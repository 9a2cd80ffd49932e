package io.freshpipe.core.simulation;

import io.freshpipe.client.Features;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Checks that feature values are a function of the log.
 *
 * <p>A new feature may omit events that had left the retention when it was defined, and a
 * windowless one must. So for each feature of a version, there must be one such cutoff time that
 * explains all of its answers, from every replica, before and after every restart.
 */
final class FeatureChecker {
  /** The error of cluster time, which is estimated from delayed frames while one clock is wrong. */
  private static final long CLOCK_TOLERANCE_MILLIS = 500;

  private final ViewHistory views;
  private final Map<ViewHistory.Version, List<Answer>> answersByVersion = new LinkedHashMap<>();

  record Answer(
      int nodeId,
      String key,
      List<Object> group,
      long offset,
      long evaluatedAt,
      Features features) {
    private Row getRow() {
      return new Row(key, group);
    }

    Map<String, Object> values() {
      return features.getValues();
    }
  }

  private record Row(String key, List<Object> group) {}

  private record Question(Row row, long offset, long windowStart) {}

  /**
   * The event that has set another windowless feature of the stream. If it precedes the cutoff, a
   * windowless feature without an input must be incomplete.
   *
   * @param isCertain false if the event has set a null, which the other feature may have ignored
   */
  private record Witness(long time, boolean isCertain) {}

  FeatureChecker(ViewHistory views) {
    this.views = views;
  }

  void addAnswer(String view, int version, Answer answer) {
    answersByVersion
        .computeIfAbsent(new ViewHistory.Version(view, version), _ -> new ArrayList<>())
        .add(answer);
  }

  void checkAnswers(Map<String, List<TrueRecord>> recordsByKey) {
    recordsByKey.values().forEach(records -> records.sort(TrueRecord.ORDER));
    answersByVersion.forEach(
        (version, answers) -> {
          for (FeatureModel feature : views.getFeatures(version)) {
            compareReplicas(version, feature, answers);
            compareWithLog(version, feature, answers, recordsByKey);
          }
        });
  }

  private static void compareReplicas(
      ViewHistory.Version version, FeatureModel feature, List<Answer> answers) {
    Map<Question, Answer> firstAnswers = new HashMap<>();
    for (Answer answer : answers) {
      Answer first =
          firstAnswers.putIfAbsent(
              new Question(
                  answer.getRow(),
                  answer.offset(),
                  feature.computeWindowStart(answer.evaluatedAt())),
              answer);
      if (first != null
          && !feature.areEqual(
              first.values().get(feature.name()), answer.values().get(feature.name()))) {
        throw new InvariantViolation(
            "replicas agree",
            "%s of %s is %s, but %s"
                .formatted(
                    feature.name(),
                    version,
                    describeValue(feature, first),
                    describeValue(feature, answer)));
      }
    }
  }

  private void compareWithLog(
      ViewHistory.Version version,
      FeatureModel feature,
      List<Answer> answers,
      Map<String, List<TrueRecord>> recordsByKey) {
    Map<Row, List<FeatureModel.Input>> inputsByRow = selectInputs(feature, answers, recordsByKey);
    IdentityHashMap<Answer, List<Witness>> witnesses =
        findWitnesses(version, feature, answers, recordsByKey);
    long maxCutoff =
        views.getDefinedSinceMillis(version, feature)
            - SimulatedPipeline.getRetentionMillis(feature.stream())
            + CLOCK_TOLERANCE_MILLIS;
    long minCutoff =
        feature.windowMillis() == 0
            ? views.getFirstRequestedMillis(feature)
                - SimulatedPipeline.getRetentionMillis(feature.stream())
                - CLOCK_TOLERANCE_MILLIS
            : Long.MIN_VALUE;
    NavigableSet<Long> cutoffs = new TreeSet<>(Set.of(maxCutoff));
    inputsByRow
        .values()
        .forEach(inputs -> inputs.forEach(input -> cutoffs.add(Math.min(input.time(), maxCutoff))));
    witnesses
        .values()
        .forEach(list -> list.forEach(witness -> cutoffs.add(Math.min(witness.time(), maxCutoff))));
    // The answer that refutes one cutoff usually refutes the next, so each pass starts with it.
    int index = 0;
    String mismatch = null;
    int maxMatchCount = -1;
    for (long cutoff : cutoffs.tailSet(minCutoff)) {
      int matchCount = 0;
      for (; matchCount < answers.size(); matchCount++) {
        Answer answer = answers.get(index);
        long minTime = Math.max(cutoff, feature.computeWindowStart(answer.evaluatedAt()));
        Object expected =
            feature.computeValue(inputsByRow.get(answer.getRow()), answer.offset(), minTime);
        boolean isIncomplete =
            feature.isIncomplete(inputsByRow.get(answer.getRow()), answer.offset(), minTime);
        boolean isMarked = answer.features().getIncompleteFeatures().contains(feature.name());
        if (witnesses.containsKey(answer)
            && feature.findLastInput(inputsByRow.get(answer.getRow()), answer.offset(), minTime)
                == null) {
          isIncomplete |=
              witnesses.get(answer).stream()
                  .anyMatch(
                      witness -> witness.time() < cutoff && (witness.isCertain() || isMarked));
        }
        if (!answer.values().containsKey(feature.name())
            || isIncomplete != isMarked
            || !feature.areEqual(expected, answer.values().get(feature.name()))) {
          if (matchCount > maxMatchCount) {
            maxMatchCount = matchCount;
            mismatch =
                "%s, but expected %s with the best cutoff, %d; the highest allowed is %d"
                    .formatted(
                        describeValue(feature, answer) + (isMarked ? ", incomplete" : ""),
                        expected + (isIncomplete ? ", incomplete," : ""),
                        cutoff,
                        maxCutoff);
          }
          break;
        }
        index = (index + 1) % answers.size();
      }
      if (matchCount == answers.size()) {
        return;
      }
    }
    throw new InvariantViolation(
        "features match the prefix", "%s of %s is %s".formatted(feature.name(), version, mismatch));
  }

  private static Map<Row, List<FeatureModel.Input>> selectInputs(
      FeatureModel feature, List<Answer> answers, Map<String, List<TrueRecord>> recordsByKey) {
    Map<Row, List<FeatureModel.Input>> inputsByRow = new HashMap<>();
    answers.forEach(
        answer ->
            inputsByRow.computeIfAbsent(
                answer.getRow(),
                row ->
                    feature.selectInputs(
                        recordsByKey.getOrDefault(row.key(), List.of()).stream()
                            .filter(record -> SimulatedPipeline.isInGroup(record, row.group()))
                            .toList())));
    return inputsByRow;
  }

  /** Returns the witnesses of the answers in which the windowless {@code feature} is null. */
  private IdentityHashMap<Answer, List<Witness>> findWitnesses(
      ViewHistory.Version version,
      FeatureModel feature,
      List<Answer> answers,
      Map<String, List<TrueRecord>> recordsByKey) {
    IdentityHashMap<Answer, List<Witness>> witnesses = new IdentityHashMap<>();
    if (feature.windowMillis() != 0) {
      return witnesses;
    }
    List<Answer> nullAnswers =
        answers.stream().filter(answer -> answer.values().get(feature.name()) == null).toList();
    for (FeatureModel other : views.getFeatures(version)) {
      if (other.windowMillis() != 0
          || other.equals(feature)
          || !other.stream().equals(feature.stream())) {
        continue;
      }
      Map<Row, List<FeatureModel.Input>> inputsByRow =
          selectInputs(other, nullAnswers, recordsByKey);
      for (Answer answer : nullAnswers) {
        FeatureModel.Input last =
            other.findLastInput(inputsByRow.get(answer.getRow()), answer.offset(), Long.MIN_VALUE);
        boolean hasValue = answer.values().get(other.name()) != null;
        if (last != null && (hasValue || last.value() == null)) {
          witnesses
              .computeIfAbsent(answer, _ -> new ArrayList<>())
              .add(new Witness(last.time(), hasValue));
        }
      }
    }
    return witnesses;
  }

  private static String describeValue(FeatureModel feature, Answer answer) {
    return "%s for %s at offset %d and time %d on node %d"
        .formatted(
            answer.values().get(feature.name()),
            answer.getRow(),
            answer.offset(),
            answer.evaluatedAt(),
            answer.nodeId());
  }
}
