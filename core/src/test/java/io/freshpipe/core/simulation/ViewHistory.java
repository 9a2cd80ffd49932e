package io.freshpipe.core.simulation;

import io.freshpipe.protocol.catalog.Catalog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What the operator defined in each view version, and since when the cluster has had each feature.
 */
final class ViewHistory {
  private final Map<Version, List<FeatureModel>> featuresByVersion = new HashMap<>();
  private final Map<Version, Map<FeatureModel, Long>> definedSinceByVersion = new HashMap<>();
  private final Map<Version, Long> requestedMillisByVersion = new HashMap<>();

  record Version(String view, int number) {}

  void addVersion(Version version, List<FeatureModel> features, long wallMillis) {
    featuresByVersion.put(version, features);
    requestedMillisByVersion.put(version, wallMillis);
  }

  /**
   * Returns a wall time before which no version kept the values of the windowless {@code feature}.
   */
  long getFirstRequestedMillis(FeatureModel feature) {
    return definedSinceByVersion.entrySet().stream()
        .filter(
            entry ->
                entry.getValue().keySet().stream()
                    .anyMatch(other -> other.formatDefinition().equals(feature.formatDefinition())))
        .mapToLong(entry -> requestedMillisByVersion.getOrDefault(entry.getKey(), 0L))
        .min()
        .orElseThrow();
  }

  List<FeatureModel> getFeatures(Version version) {
    return featuresByVersion.computeIfAbsent(
        version, _ -> SimulatedPipeline.listBaseFeatures(version.view()));
  }

  /** Returns the wall time since which some version of the view has always had {@code feature}. */
  long getDefinedSinceMillis(Version version, FeatureModel feature) {
    return definedSinceByVersion.get(version).get(feature);
  }

  void observeCatalog(Catalog catalog, long wallMillis) {
    List<Version> versions =
        catalog.views().stream()
            .map(view -> new Version(view.definition().name(), view.definition().version()))
            .toList();
    for (Version version : versions) {
      if (definedSinceByVersion.containsKey(version)) {
        continue;
      }
      Map<FeatureModel, Long> definedSince = new HashMap<>();
      getFeatures(version).forEach(feature -> definedSince.put(feature, wallMillis));
      for (Version other : versions) {
        if (other.view().equals(version.view())) {
          definedSinceByVersion
              .getOrDefault(other, Map.of())
              .forEach(
                  (feature, sinceMillis) ->
                      definedSince.computeIfPresent(
                          feature, (_, millis) -> Math.min(millis, sinceMillis)));
        }
      }
      definedSinceByVersion.put(version, definedSince);
    }
  }
}
