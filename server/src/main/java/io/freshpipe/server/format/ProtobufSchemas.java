package io.freshpipe.server.format;

import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds descriptors from a registry's Protobuf schemas, which are text or a Base64 descriptor. */
public final class ProtobufSchemas {
  static final String CONFLUENT_DECIMAL_FILE = "confluent/type/decimal.proto";

  private static final Pattern BASE64 = Pattern.compile("[A-Za-z0-9+/=]++");

  /** The files that serializers import without a reference. */
  private static final Map<String, FileDescriptor> BUILT_IN_FILES =
      Stream.of(
              com.google.protobuf.AnyProto.getDescriptor(),
              com.google.protobuf.ApiProto.getDescriptor(),
              com.google.protobuf.DescriptorProtos.getDescriptor(),
              com.google.protobuf.DurationProto.getDescriptor(),
              com.google.protobuf.EmptyProto.getDescriptor(),
              com.google.protobuf.FieldMaskProto.getDescriptor(),
              com.google.protobuf.SourceContextProto.getDescriptor(),
              com.google.protobuf.StructProto.getDescriptor(),
              com.google.protobuf.TimestampProto.getDescriptor(),
              com.google.protobuf.TypeProto.getDescriptor(),
              com.google.protobuf.WrappersProto.getDescriptor(),
              com.google.type.CalendarPeriodProto.getDescriptor(),
              com.google.type.ColorProto.getDescriptor(),
              com.google.type.DateProto.getDescriptor(),
              com.google.type.DateTimeProto.getDescriptor(),
              com.google.type.DayOfWeekProto.getDescriptor(),
              com.google.type.DecimalProto.getDescriptor(),
              com.google.type.ExprProto.getDescriptor(),
              com.google.type.FractionProto.getDescriptor(),
              com.google.type.IntervalProto.getDescriptor(),
              com.google.type.LatLngProto.getDescriptor(),
              com.google.type.LocalizedTextProto.getDescriptor(),
              com.google.type.MoneyProto.getDescriptor(),
              com.google.type.MonthProto.getDescriptor(),
              com.google.type.PhoneNumberProto.getDescriptor(),
              com.google.type.PostalAddressProto.getDescriptor(),
              com.google.type.QuaternionProto.getDescriptor(),
              com.google.type.TimeOfDayProto.getDescriptor(),
              linkFile(
                  ProtobufText.parseFile(
                      CONFLUENT_DECIMAL_FILE,
                      "syntax = \"proto3\"; package confluent.type; message Decimal { bytes value = 1; int32 scale = 3; }"),
                  Map.of()))
          .collect(Collectors.toUnmodifiableMap(FileDescriptor::getName, file -> file));

  private ProtobufSchemas() {}

  static boolean isBuiltIn(FileDescriptor file) {
    return file.equals(BUILT_IN_FILES.get(file.getName()));
  }

  /** Builds a file that imports only built-in files. */
  public static FileDescriptor buildFile(String name, String text) {
    return linkFile(ProtobufText.parseFile(name, text), BUILT_IN_FILES);
  }

  /** Builds the last of {@code schemas}, each of which follows those that it imports. */
  static FileDescriptor buildFile(List<RegisteredSchema> schemas) {
    Map<String, FileDescriptor> files = new HashMap<>(BUILT_IN_FILES);
    for (RegisteredSchema schema : schemas) {
      if (!files.containsKey(schema.name())) {
        files.put(schema.name(), linkFile(parseSchema(schema), files));
      }
    }
    return Objects.requireNonNull(files.get(schemas.getLast().name()));
  }

  /** Omits unknown imports, which may only define options. An unknown type is still an error. */
  private static FileDescriptor linkFile(
      FileDescriptorProto.Builder file, Map<String, FileDescriptor> files) {
    List<String> imports = file.getDependencyList().stream().filter(files::containsKey).toList();
    file.clearDependency().clearPublicDependency().clearWeakDependency().addAllDependency(imports);
    IntStream.range(0, imports.size()).forEach(file::addPublicDependency);
    // No record depends on services or custom options, whose types may be in the omitted imports.
    List<FieldDescriptorProto> extensions =
        file.getExtensionList().stream()
            .filter(extension -> !extension.getExtendee().matches("\\.?google\\.protobuf\\.\\w+"))
            .toList();
    file.clearService().clearOptionDependency().clearExtension().addAllExtension(extensions);
    try {
      return FileDescriptor.buildFrom(
          file.build(), imports.stream().map(files::get).toArray(FileDescriptor[]::new));
    } catch (DescriptorValidationException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  private static FileDescriptorProto.Builder parseSchema(RegisteredSchema schema) {
    if (!BASE64.matcher(schema.text()).matches()) {
      return ProtobufText.parseFile(schema.name(), schema.text());
    }
    try {
      return FileDescriptorProto.newBuilder()
          .mergeFrom(Base64.getDecoder().decode(schema.text()))
          .setName(schema.name());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }
}
