package io.freshpipe.server.format;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.Edition;
import com.google.protobuf.DescriptorProtos.EnumDescriptorProto;
import com.google.protobuf.DescriptorProtos.FeatureSet;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.squareup.wire.Syntax;
import com.squareup.wire.schema.Field;
import com.squareup.wire.schema.Location;
import com.squareup.wire.schema.internal.parser.EnumElement;
import com.squareup.wire.schema.internal.parser.FieldElement;
import com.squareup.wire.schema.internal.parser.MessageElement;
import com.squareup.wire.schema.internal.parser.OptionElement;
import com.squareup.wire.schema.internal.parser.ProtoFileElement;
import com.squareup.wire.schema.internal.parser.ProtoParser;
import com.squareup.wire.schema.internal.parser.TypeElement;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds descriptors from a registry's Protobuf schemas, which are text or a Base64 descriptor. */
final class ProtobufSchemas {
  static final String CONFLUENT_DECIMAL_FILE = "confluent/type/decimal.proto";

  private static final Pattern BASE64 = Pattern.compile("[A-Za-z0-9+/=]++");
  private static final Pattern EDITION =
      Pattern.compile("(?m)^[ \\t]*edition\\s*=\\s*[\"'](\\d{4})[\"']");
  private static final Pattern MAP_TYPE = Pattern.compile("map<(.+), (.+)>");
  private static final Pattern SCALAR_TYPE =
      Pattern.compile("double|float|bool|string|bytes|([su]?int|s?fixed)(32|64)");

  /** The files that serializers import without a reference. */
  private static final Map<String, FileDescriptor> BUILT_IN_FILES =
      Stream.of(
              com.google.protobuf.AnyProto.getDescriptor(),
              com.google.protobuf.DurationProto.getDescriptor(),
              com.google.protobuf.EmptyProto.getDescriptor(),
              com.google.protobuf.FieldMaskProto.getDescriptor(),
              com.google.protobuf.StructProto.getDescriptor(),
              com.google.protobuf.TimestampProto.getDescriptor(),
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
                  parseText(
                      CONFLUENT_DECIMAL_FILE,
                      "syntax = \"proto3\"; package confluent.type; message Decimal { bytes value = 1; int32 scale = 3; }"),
                  Map.of()))
          .collect(Collectors.toUnmodifiableMap(FileDescriptor::getName, file -> file));

  private ProtobufSchemas() {}

  static boolean isBuiltIn(FileDescriptor file) {
    return file.equals(BUILT_IN_FILES.get(file.getName()));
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
    try {
      return FileDescriptor.buildFrom(
          file.build(), imports.stream().map(files::get).toArray(FileDescriptor[]::new));
    } catch (DescriptorValidationException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  private static FileDescriptorProto.Builder parseSchema(RegisteredSchema schema) {
    if (!BASE64.matcher(schema.text()).matches()) {
      return parseText(schema.name(), schema.text());
    }
    try {
      return FileDescriptorProto.newBuilder()
          .mergeFrom(Base64.getDecoder().decode(schema.text()))
          .setName(schema.name());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  private static FileDescriptorProto.Builder parseText(String name, String text) {
    Matcher edition = EDITION.matcher(text);
    String editionName = edition.find() ? edition.group(1) : null;
    // The parser lacks editions, whose grammar is otherwise that of proto3.
    ProtoFileElement element =
        ProtoParser.Companion.parse(
            Location.get(name), edition.replaceFirst("syntax = \"proto3\""));
    FileDescriptorProto.Builder file =
        FileDescriptorProto.newBuilder()
            .setName(name)
            .setPackage(Objects.requireNonNullElse(element.getPackageName(), ""))
            .setSyntax(element.getSyntax() == Syntax.PROTO_3 ? "proto3" : "proto2")
            .addAllDependency(element.getImports())
            .addAllDependency(element.getPublicImports());
    if (editionName != null) {
      file.setSyntax("editions").setEdition(Edition.valueOf("EDITION_" + editionName));
      addFeatures(element.getOptions(), () -> file.getOptionsBuilder().getFeaturesBuilder());
    }
    addTypes(element.getTypes(), file::addMessageType, file::addEnumType);
    return file;
  }

  private static void addFeatures(
      List<OptionElement> options, Supplier<FeatureSet.Builder> features) {
    for (OptionElement option : options) {
      if (option.getName().equals("features")) {
        throw new IllegalArgumentException("write each feature as an option 'features.NAME'");
      }
      for (FieldDescriptor feature : FeatureSet.getDescriptor().getFields()) {
        if (option.getName().equals("features." + feature.getName())) {
          features
              .get()
              .setField(
                  feature, feature.getEnumType().findValueByName(option.getValue().toString()));
        }
      }
    }
  }

  private static void addTypes(
      List<TypeElement> types,
      Consumer<DescriptorProto> addMessage,
      Consumer<EnumDescriptorProto> addEnum) {
    for (TypeElement type : types) {
      if (type instanceof MessageElement message) {
        addMessage.accept(convertMessage(message));
      } else if (type instanceof EnumElement enumeration) {
        EnumDescriptorProto.Builder result =
            EnumDescriptorProto.newBuilder().setName(type.getName());
        enumeration
            .getConstants()
            .forEach(
                constant ->
                    result
                        .addValueBuilder()
                        .setName(constant.getName())
                        .setNumber(constant.getTag()));
        addEnum.accept(result.build());
      }
    }
  }

  private static DescriptorProto convertMessage(MessageElement element) {
    DescriptorProto.Builder message = DescriptorProto.newBuilder().setName(element.getName());
    addTypes(element.getNestedTypes(), message::addNestedType, message::addEnumType);
    for (FieldElement field : element.getFields()) {
      if (field.getLabel() == Field.Label.OPTIONAL) {
        // A oneof gives a proto3 field its presence.
        addOneof(message, "_" + field.getName(), List.of(field));
      } else {
        addField(message, field);
      }
    }
    element.getOneOfs().forEach(oneof -> addOneof(message, oneof.getName(), oneof.getFields()));
    return message.build();
  }

  private static void addOneof(
      DescriptorProto.Builder message, String name, List<FieldElement> fields) {
    fields.forEach(field -> addField(message, field).setOneofIndex(message.getOneofDeclCount()));
    message.addOneofDeclBuilder().setName(name);
  }

  private static FieldDescriptorProto.Builder addField(
      DescriptorProto.Builder message, FieldElement element) {
    String type = element.getType();
    Matcher mapType = MAP_TYPE.matcher(type);
    boolean isMap = mapType.matches();
    if (isMap) {
      type = element.getName() + "_MapEntry";
      DescriptorProto.Builder entry = message.addNestedTypeBuilder().setName(type);
      entry.getOptionsBuilder().setMapEntry(true);
      addField(entry, "key", 1, mapType.group(1));
      addField(entry, "value", 2, mapType.group(2));
    }
    FieldDescriptorProto.Builder field =
        addField(message, element.getName(), element.getTag(), type);
    addFeatures(element.getOptions(), () -> field.getOptionsBuilder().getFeaturesBuilder());
    if (isMap || element.getLabel() == Field.Label.REPEATED) {
      field.setLabel(FieldDescriptorProto.Label.LABEL_REPEATED);
    }
    return element.getDefaultValue() == null
        ? field
        : field.setDefaultValue(element.getDefaultValue());
  }

  private static FieldDescriptorProto.Builder addField(
      DescriptorProto.Builder message, String name, int number, String type) {
    FieldDescriptorProto.Builder field = message.addFieldBuilder().setName(name).setNumber(number);
    return SCALAR_TYPE.matcher(type).matches()
        ? field.setType(FieldDescriptorProto.Type.valueOf("TYPE_" + type.toUpperCase(Locale.ROOT)))
        : field.setTypeName(type);
  }
}
