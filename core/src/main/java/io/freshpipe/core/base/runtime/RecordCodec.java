package io.freshpipe.core.base.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.MalformedDataException;
import io.freshpipe.protocol.message.ClusterHistory;
import java.io.ByteArrayOutputStream;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedParameter;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.std.ToStringSerializerBase;
import tools.jackson.dataformat.smile.SmileMapper;

/**
 * Encodes a tree of records as a version byte and a Smile document, which is binary JSON with
 * back-references for repeated names. The names of components and enum constants are the format.
 *
 * <p>A reader ignores a component that it does not know. An absent primitive is zero, an absent
 * collection or history is empty, and any other component is required unless it is {@link
 * Nullable}.
 */
public final class RecordCodec<T> {
  private static final SmileMapper MAPPER =
      SmileMapper.builder()
          .annotationIntrospector(new NullnessIntrospector())
          .addModule(new SimpleModule().addSerializer(new WellFormedStringSerializer()))
          .changeDefaultVisibility(
              visibility ->
                  visibility
                      .withFieldVisibility(Visibility.ANY)
                      .withGetterVisibility(Visibility.NONE)
                      .withIsGetterVisibility(Visibility.NONE))
          .changeDefaultPropertyInclusion(
              inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_NULL))
          .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
          .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .disable(EnumFeature.READ_ENUMS_USING_TO_STRING, EnumFeature.WRITE_ENUMS_USING_TO_STRING)
          .build();

  private final String formatName;
  private final int formatVersion;
  private final ObjectReader reader;
  private final ObjectWriter writer;

  /** Inspects all types below {@code type}, which is too slow for the event loop. */
  public RecordCodec(String formatName, int formatVersion, Class<T> type) {
    this.formatName = formatName;
    this.formatVersion = formatVersion;
    reader = MAPPER.readerFor(type);
    writer = MAPPER.writerFor(type);
    warmUpType(type, new HashMap<>());
  }

  public byte[] encodeValue(T value) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(formatVersion);
    writer.writeValue(output, value);
    return output.toByteArray();
  }

  /** Decodes a value, or throws {@link MalformedDataException}. */
  public T decodeValue(byte[] bytes) {
    int version = new ByteReader(bytes).readByte();
    if (version != formatVersion) {
      throw new MalformedDataException(
          formatName + " format version is " + version + "; expected " + formatVersion);
    }
    try {
      return Optional.<T>ofNullable(reader.readValue(bytes, 1, bytes.length - 1))
          .orElseThrow(() -> new MalformedDataException(formatName + " is null"));
    } catch (JacksonException e) {
      throw new MalformedDataException("invalid " + formatName + ": " + e.getOriginalMessage(), e);
    }
  }

  /**
   * Decodes and encodes a minimal value of each record below {@code type}, since Jackson's first
   * use of a record takes milliseconds. Returns that of {@code type}, or null if it may be absent.
   */
  private static @Nullable Object warmUpType(Type type, Map<Type, @Nullable Object> samples) {
    if (type instanceof ParameterizedType parameterized) {
      Arrays.stream(parameterized.getActualTypeArguments())
          .forEach(argument -> warmUpType(argument, samples));
    } else if (type instanceof Class<?> rawType && !samples.containsKey(type)) {
      samples.put(type, type == String.class ? "" : null);
      if (rawType.isEnum()) {
        samples.put(type, rawType.getEnumConstants()[0]);
      } else if (rawType.isSealed()) {
        for (Class<?> subtype : rawType.getPermittedSubclasses()) {
          samples.putIfAbsent(type, warmUpType(subtype, samples));
        }
      } else if (rawType.isRecord()) {
        Map<String, @Nullable Object> components = new HashMap<>();
        for (RecordComponent component : rawType.getRecordComponents()) {
          components.put(component.getName(), warmUpType(component.getGenericType(), samples));
        }
        samples.put(type, convertSample(components, rawType));
      }
    }
    return samples.get(type);
  }

  /** Returns null if the record refuses the minimal value. Its codec is loaded even so. */
  private static @Nullable Object convertSample(
      Map<String, @Nullable Object> components, Class<?> type) {
    try {
      Object sample = MAPPER.readValue(MAPPER.writeValueAsBytes(components), type);
      return MAPPER.readValue(MAPPER.writeValueAsBytes(sample), type);
    } catch (JacksonException e) {
      return null;
    }
  }

  /** Replaces each unpaired surrogate, which Smile refuses. Error messages quote users' text. */
  private static final class WellFormedStringSerializer extends ToStringSerializerBase {
    WellFormedStringSerializer() {
      super(String.class);
    }

    @Override
    public String valueToString(Object value) {
      return new String(((String) value).getBytes(UTF_8), UTF_8);
    }
  }

  /** Derives from a component's declaration what its absence means. */
  private static final class NullnessIntrospector extends JacksonAnnotationIntrospector {
    private static final long serialVersionUID = 1L;

    @Override
    public JsonSetter.Value findSetterInfo(MapperConfig<?> config, Annotated member) {
      if (!(member instanceof AnnotatedParameter parameter)
          || !parameter.getDeclaringClass().isRecord()) {
        return super.findSetterInfo(config, member);
      }
      RecordComponent component =
          parameter.getDeclaringClass().getRecordComponents()[parameter.getIndex()];
      if (component.getType().isPrimitive()
          || component.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
        return JsonSetter.Value.empty();
      }
      return JsonSetter.Value.forValueNulls(
          parameter.getType().isContainerType() || component.getType() == ClusterHistory.class
              ? Nulls.AS_EMPTY
              : Nulls.FAIL,
          Nulls.FAIL);
    }
  }
}
