package io.freshpipe.bench.workload;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A workload file applied to a {@link Scale}: one generator's keys and rates. */
public final class Workload {
  private final WorkloadFile file;
  private final Scale scale;
  private final Enrichment enrichment;
  private final Map<String, KeySpace> keySpaces = new LinkedHashMap<>();
  private final Map<String, StreamModel> streams = new LinkedHashMap<>();
  private final List<ViewModel> views = new ArrayList<>();

  public Workload(WorkloadFile file, Scale scale) {
    this.file = file;
    this.scale = scale;
    double totalShare = file.traffic().values().stream().mapToDouble(t -> t.share()).sum();
    if (Math.abs(totalShare - 1) > 1e-6) {
      throw new IllegalArgumentException("traffic shares must add up to 1, not " + totalShare);
    }
    WorkloadFile.HotKey hotKey = file.hotKey();
    file.entities()
        .forEach(
            (name, spec) -> {
              boolean hasHotKey = hotKey != null && hotKey.entity().equals(name);
              keySpaces.put(name, new KeySpace(keySpaces.size(), name, spec, scale, hasHotKey));
            });
    file.traffic().keySet().forEach(name -> streams.put(name, resolveStream(name)));
    enrichment = new Enrichment(file, List.copyOf(streams.values()));
    file.pipeline().views().forEach((name, spec) -> views.add(resolveView(name, spec)));
  }

  private StreamModel resolveStream(String name) {
    WorkloadFile.StreamSpec spec = getRequired(file.pipeline().streams(), name, "pipeline stream");
    List<String> fieldNames = List.copyOf(spec.fields().keySet());
    spec.keys().values().forEach(field -> getRequired(spec.fields(), field, "key field"));
    // The event id's key has no key space, since no view reads it.
    Map<String, String> keys = new LinkedHashMap<>(spec.keys());
    keys.values().remove(spec.eventIdField());
    List<String> filledNames = new ArrayList<>(spec.getLookups().keySet());
    WorkloadFile.ReferenceSpec reference = spec.reference();
    if (reference != null) {
      if (!streams.keySet().stream().limit(1).toList().contains(reference.stream())) {
        throw new IllegalArgumentException(
            "stream " + name + " can refer only to the first stream of traffic");
      }
      filledNames.addAll(reference.fields().keySet());
    }
    return new StreamModel(
        streams.size(),
        name,
        fieldNames,
        keys.keySet().stream().map(this::getKeySpace).toList(),
        keys.values().stream().map(fieldNames::indexOf).toList(),
        spec,
        filledNames.stream().map(fieldNames::indexOf).toList(),
        fieldNames.indexOf(String.valueOf(spec.eventIdField())),
        fieldNames.indexOf(String.valueOf(spec.windowTimeField())));
  }

  private ViewModel resolveView(String name, WorkloadFile.ViewSpec spec) {
    double share =
        spec.features().values().stream()
            .map(WorkloadFile.FeatureSpec::stream)
            .distinct()
            .mapToDouble(stream -> getRequired(file.traffic(), stream, "traffic stream").share())
            .sum();
    return new ViewModel(
        views.size(), name, getKeySpace(spec.entity()), spec, share * getClusterEventRate());
  }

  static <T> T getRequired(Map<String, T> values, String name, String kind) {
    T value = values.get(name);
    if (value == null) {
      throw new IllegalArgumentException(
          "unknown " + kind + " '" + name + "'; expected one of " + values.keySet());
    }
    return value;
  }

  public WorkloadFile getFile() {
    return file;
  }

  public Scale getScale() {
    return scale;
  }

  public List<KeySpace> getKeySpaces() {
    return List.copyOf(keySpaces.values());
  }

  public Enrichment getEnrichment() {
    return enrichment;
  }

  public KeySpace getKeySpace(String entity) {
    return getRequired(keySpaces, entity, "entity");
  }

  public List<StreamModel> getStreams() {
    return List.copyOf(streams.values());
  }

  public StreamModel getStream(String name) {
    return getRequired(streams, name, "traffic stream");
  }

  public List<ViewModel> getViews() {
    return Collections.unmodifiableList(views);
  }

  /** Returns the live events a second from all generators. */
  public double getClusterEventRate() {
    return file.load().eventsPerSecondPerNode() * scale.nodeCount() * scale.loadFactor();
  }

  /** Returns this generator's live events a second. */
  public double getEventRate() {
    return getHotKeyRate() + getStreams().stream().mapToDouble(this::getZipfRate).sum();
  }

  /** Returns this generator's decisions a second, which follow its share of the first entity. */
  public double getDecisionRate() {
    return file.load().decisionsPerSecondPerNode()
        * scale.nodeCount()
        * scale.loadFactor()
        * getKeySpaces().getFirst().getTrafficShare();
  }

  /** Returns this generator's decisions for each of its events of the first stream. */
  public double getDecidedShare() {
    return getDecisionRate() / (getHotKeyRate() + getZipfRate(getStreams().getFirst()));
  }

  /** Returns the share of decisions that read the hot key. It is the same for every generator. */
  double getHotKeyDecisionShare() {
    return getClusterHotKeyRate() / getClusterRate(getStreams().getFirst());
  }

  /**
   * Returns the share of live events that are also probes. The probe rate ignores the load factor.
   */
  public double getProbeShare() {
    return file.load().probesPerSecondPerNode() * scale.nodeCount() / getClusterEventRate();
  }

  /** Returns this generator's events a second for the hot key. Generator 0 sends all of them. */
  double getHotKeyRate() {
    return scale.generatorIndex() == 0 ? getClusterHotKeyRate() : 0;
  }

  /** Returns this generator's events a second for a stream, without those for the hot key. */
  double getZipfRate(StreamModel stream) {
    double clusterRate = getClusterRate(stream) - (stream.id() == 0 ? getClusterHotKeyRate() : 0);
    return clusterRate * getKeySpaces().getFirst().getTrafficShare();
  }

  private double getClusterRate(StreamModel stream) {
    return getClusterEventRate() * getRequired(file.traffic(), stream.name(), "stream").share();
  }

  private double getClusterHotKeyRate() {
    WorkloadFile.HotKey hotKey = file.hotKey();
    return hotKey == null
        ? 0
        : Math.min(hotKey.maxPerSecond(), hotKey.share() * getClusterRate(getStreams().getFirst()));
  }
}
