package io.freshpipe.core.compute.pipeline;

import io.freshpipe.core.compute.expression.Suggestions;
import io.freshpipe.protocol.catalog.StreamSchema;
import io.freshpipe.protocol.catalog.StreamTopic;
import io.freshpipe.protocol.catalog.StreamTopic.Format;
import io.freshpipe.protocol.catalog.StreamTopic.Start;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Merges a stream's {@code topic} with the one in the catalog. */
public final class TopicCompiler {
  private static final Pattern TOPIC_NAME = Pattern.compile("[\\w.-]{1,249}");

  private TopicCompiler() {}

  /** Returns the topics of a pipeline file by stream name, or throws {@link PipelineException}. */
  public static Map<String, StreamTopic> readTopics(String yaml) {
    Map<String, StreamTopic> topics = new TreeMap<>();
    YamlValue.Section file =
        YamlReader.readDocument(yaml, new Diagnostics())
            .readSection(PipelineCompiler.SECTION_NAMES);
    List<YamlValue> streams = new ArrayList<>(file.readEntries("streams", Integer.MAX_VALUE));
    streams.addAll(file.readEntries("tables", Integer.MAX_VALUE));
    for (YamlValue stream : streams) {
      for (YamlValue setting : stream.readEntries(Integer.MAX_VALUE)) {
        if (setting.getName().equals("topic") && !setting.isScalar()) {
          topics.put(stream.getName(), compileTopic(setting, StreamTopic.NONE));
        }
      }
    }
    return topics;
  }

  /** Returns {@code previous} as {@code value} changes it, and makes it one of {@code sources}. */
  static StreamTopic mergeTopic(
      @Nullable YamlValue value, StreamTopic previous, Collection<String> sources) {
    StreamTopic topic =
        value == null
            ? previous
            : compileTopic(value, previous)
                .withLoads(previous.loads())
                .withEndTimes(previous.lastEndTime(), previous.ignoreEndTime());
    if (!topic.getSourceName().equals(previous.getSourceName())) {
      sources.remove(previous.getSourceName());
    }
    if (topic.hasReader() && !sources.contains(topic.getSourceName())) {
      sources.add(topic.getSourceName());
    }
    return topic;
  }

  static StreamTopic compileTopic(YamlValue value, StreamTopic existing) {
    if (value.isScalar()) {
      if (!value.readText().equals("none")) {
        throw value.createError(
            "expected a mapping, such as {cluster: main, name: payments}, or none");
      }
      return new StreamTopic("", "", Format.JSON, Start.EARLIEST, existing.generation());
    }
    YamlValue.Section section = value.readSection("cluster", "name", "format", "start");
    String cluster = section.getValue("cluster").readName();
    YamlValue formatValue = section.findValue("format");
    Format format =
        formatValue == null ? existing.format() : formatValue.readEnum("format", Format.values());
    YamlValue startValue = section.findValue("start");
    Start start =
        startValue == null ? existing.start() : startValue.readEnum("start", Start.values());
    if (section.findValue("name") == null && format != Format.JSON && startValue == null) {
      if (existing.hasReader()) {
        throw value.createError(
            "the stream reads topic "
                + existing.name()
                + ", so 'name' is required; to stop reading, apply 'topic: none' first");
      }
      // The cluster only supplies the schema registry for the Kafka port.
      return new StreamTopic(cluster, "", format, start, existing.generation());
    }
    String name = readTopicName(section.getValue("name"));
    if (!cluster.equals(existing.cluster()) || !name.equals(existing.name())) {
      return new StreamTopic(cluster, name, format, start, existing.generation() + 1);
    }
    if (startValue != null && start != existing.start()) {
      throw startValue.createError(
          "the start of a topic that the stream already reads cannot change; apply 'topic: none' first");
    }
    return new StreamTopic(cluster, name, format, existing.start(), existing.generation());
  }

  /** Returns the line that {@code apply} prints for a stream's new {@code topic}. */
  static String describeTopic(StreamSchema stream) {
    StreamTopic topic = stream.getTopic();
    return "%s %s reads %s, and decodes Kafka records as %s"
        .formatted(
            stream.isTable() ? "table" : "stream",
            stream.name(),
            topic.hasReader()
                ? "topic " + topic.name() + " of Kafka cluster " + topic.cluster()
                : "no topic",
            topic.format().name().toLowerCase(Locale.ROOT));
  }

  private static String readTopicName(YamlValue value) {
    String name = value.readText();
    if (!TOPIC_NAME.matcher(name).matches()) {
      throw value.createError(
          "invalid topic name "
              + Suggestions.quoteText(name)
              + "; use 1 to 249 ASCII letters, digits, '_', '-' and '.'");
    }
    return name;
  }
}
