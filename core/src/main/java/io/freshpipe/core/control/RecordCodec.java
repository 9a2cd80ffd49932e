package io.freshpipe.core.control;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.freshpipe.protocol.ByteReader;
import io.freshpipe.protocol.MalformedDataException;
import java.io.ByteArrayOutputStream;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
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
import tools.jackson.dataformat.smile.SmileMapper;

/**
 * Encodes a tree of records as a version byte and a Smile document, which is binary JSON with
 * back-references for repeated names. The names of components and enum constants are the format.
 *
 * <p>A reader ignores a component that it does not know. An absent primitive is zero, an absent
 * collection is empty, and any other component is required unless it is {@link Nullable}.
 */
final class RecordCodec<T> {
  private static final SmileMapper MAPPER =
      SmileMapper.builder()
          .annotationIntrospector(new NullnessIntrospector())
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
  RecordCodec(String formatName, int formatVersion, Class<T> type) {
    this.formatName = formatName;
    this.formatVersion = formatVersion;
    reader = MAPPER.readerFor(type);
    writer = MAPPER.writerFor(type);
    preloadType(type, new HashSet<>());
  }

  byte[] encodeValue(T value) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(formatVersion);
    writer.writeValue(output, value);
    return output.toByteArray();
  }

  /** Decodes a value, or throws {@link MalformedDataException}. */
  T decodeValue(byte[] bytes) {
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

  /** Fills the mapper's caches, which would otherwise inspect a subtype at its first use. */
  private static void preloadType(Type type, Set<Type> visitedTypes) {
    if (type instanceof ParameterizedType parameterized) {
      Arrays.stream(parameterized.getActualTypeArguments())
          .forEach(argument -> preloadType(argument, visitedTypes));
    } else if (type instanceof Class<?> rawType && visitedTypes.add(type)) {
      if (rawType.isSealed()) {
        Arrays.stream(rawType.getPermittedSubclasses())
            .forEach(subtype -> preloadType(subtype, visitedTypes));
      } else if (rawType.isRecord()) {
        ObjectReader _ = MAPPER.readerFor(rawType);
        ObjectWriter _ = MAPPER.writerFor(rawType);
        Arrays.stream(rawType.getRecordComponents())
            .forEach(component -> preloadType(component.getGenericType(), visitedTypes));
      }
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
          parameter.getType().isContainerType() ? Nulls.AS_EMPTY : Nulls.FAIL, Nulls.FAIL);
    }
  }
}
