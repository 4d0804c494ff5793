package dev.hopmail.api.json;

import com.fasterxml.jackson.annotation.JacksonAnnotation;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonValue;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.cfg.DateTimeFeature;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.deser.DeserializationProblemHandler;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedClass;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.introspect.VisibilityChecker;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.jsontype.NamedType;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.type.TypeFactory;

/** How Java's types look in JSON, where Jackson's defaults would lose something. A class's own annotations win. */
final class Mapping extends JacksonAnnotationIntrospector {
    private static final long serialVersionUID = 1;
    private static final String SUBCLASS = "@type";

    private final boolean forMessages;

    private Mapping(boolean forMessages) {
        this.forMessages = forMessages;
    }

    /** State may lack a field that newer code has added, but a message that lacks one has not said what it means. */
    static JsonMapper forMessages(JsonMapper usual) {
        return usual.rebuild()
                .annotationIntrospector(new Mapping(true))
                .addModule(new SimpleModule("messages").setDeserializerModifier(new RequiredFields()))
                .build();
    }

    static JsonMapper newMapper() {
        JsonFactory json = JsonFactory.builder()
                // Neither limits a write, so each could leave a value that is never read again.
                .streamReadConstraints(StreamReadConstraints.builder()
                        .maxStringLength(Integer.MAX_VALUE)
                        .build())
                .disable(TokenStreamFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
                .build();
        return JsonMapper.builder(json)
                // The default one is shared, and its cache would keep old bundles' classes.
                .typeFactory(TypeFactory.createDefaultInstance())
                .annotationIntrospector(new Mapping(false))
                .addHandler(new SpareFields())
                .addModule(new SimpleModule()
                        .addAbstractTypeMapping(Set.class, LinkedHashSet.class)
                        .addDeserializer(Number.class, new StrictScalars.AnyNumber())
                        .setDeserializerModifier(new StrictScalars()))
                // The next write would drop an unknown field.
                .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
                .enable(MapperFeature.ALLOW_FINAL_FIELDS_AS_MUTATORS)
                .enable(EnumFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
                .enable(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS)
                .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
                .enable(DateTimeFeature.WRITE_DATES_WITH_ZONE_ID)
                .disable(
                        DateTimeFeature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE,
                        DateTimeFeature.NORMALIZE_DESERIALIZED_ZONE_ID,
                        DateTimeFeature.WRITE_DATES_WITH_CONTEXT_TIME_ZONE)
                // Otherwise a date is cut from a time, whatever its zone.
                .defaultLeniency(false)
                .build();
    }

    /** Whether a value declared as this type is written with the name of its class. */
    static boolean namesSubclass(Class<?> type) {
        return !Kinds.permitted(type).isEmpty() && !isCustomised(type);
    }

    /** Whether the type has told Jackson how to find its values' classes. */
    static boolean isCustomised(Class<?> type) {
        return Stream.of(JsonTypeInfo.class, JsonSerialize.class, JsonDeserialize.class)
                        .anyMatch(type::isAnnotationPresent)
                || Arrays.stream(type.getDeclaredMethods())
                        .anyMatch(method -> method.isAnnotationPresent(JsonCreator.class)
                                || method.isAnnotationPresent(JsonValue.class))
                || supertypes(type).anyMatch(Mapping::isCustomised);
    }

    static Stream<Class<?>> supertypes(Class<?> type) {
        return Stream.<Class<?>>concat(Stream.ofNullable(type.getSuperclass()), Arrays.stream(type.getInterfaces()))
                .filter(parent -> !Kinds.inJdk(parent));
    }

    static boolean hasJacksonAnnotation(AnnotatedElement element) {
        return Arrays.stream(element.getAnnotations())
                .anyMatch(annotation -> Arrays.stream(
                                annotation.annotationType().getAnnotations())
                        .anyMatch(meta -> meta instanceof JacksonAnnotation
                                || meta.annotationType().isAnnotationPresent(JacksonAnnotation.class)));
    }

    @Override
    public JsonTypeInfo.@Nullable Value findPolymorphicTypeInfo(MapperConfig<?> config, Annotated annotated) {
        if (annotated instanceof AnnotatedClass && namesSubclass(annotated.getRawType())) {
            Class<?> unnamed = Kinds.isConcrete(annotated.getRawType()) ? annotated.getRawType() : null;
            return JsonTypeInfo.Value.construct(
                    JsonTypeInfo.Id.SIMPLE_NAME, JsonTypeInfo.As.PROPERTY, SUBCLASS, unnamed, false, null, null);
        }
        return super.findPolymorphicTypeInfo(config, annotated);
    }

    @Override
    public @Nullable List<NamedType> findSubtypes(MapperConfig<?> config, Annotated annotated) {
        return annotated instanceof AnnotatedClass && namesSubclass(annotated.getRawType())
                ? Kinds.permitted(annotated.getRawType()).stream()
                        .map(NamedType::new)
                        .toList()
                : super.findSubtypes(config, annotated);
    }

    @Override
    public @Nullable Boolean hasRequiredMarker(MapperConfig<?> config, AnnotatedMember member) {
        return (forMessages && RequiredFields.isRequired(member))
                ? Boolean.TRUE
                : super.hasRequiredMarker(config, member);
    }

    @Override
    public VisibilityChecker findAutoDetectVisibility(
            MapperConfig<?> config, AnnotatedClass annotated, VisibilityChecker checker) {
        Class<?> type = annotated.getRawType();
        boolean ownFields = !type.isRecord() && !type.isEnum() && !Kinds.inJdk(type);
        return super.findAutoDetectVisibility(
                config, annotated, ownFields ? checker.withFieldVisibility(Visibility.ANY) : checker);
    }

    /** A constant is written as its {@code toString()}, unless that does not tell the constants apart. */
    @Override
    public String[] findEnumValues(
            MapperConfig<?> config, AnnotatedClass annotated, Enum<?>[] constants, String[] names) {
        long texts = Arrays.stream(constants)
                .map(Enum::toString)
                .filter(text -> text != null)
                .distinct()
                .count();
        if (texts < constants.length) {
            Arrays.setAll(names, i -> constants[i].name());
        }
        return super.findEnumValues(config, annotated, constants, names);
    }

    /** Passes over what holds no data of its own: a getter's computed value, and the name of the very class. */
    private static final class SpareFields extends DeserializationProblemHandler {
        @Override
        public boolean handleUnknownProperty(
                DeserializationContext context,
                JsonParser parser,
                ValueDeserializer<?> reader,
                Object target,
                String name) {
            Class<?> type = target instanceof Class<?> named ? named : target.getClass();
            boolean spare =
                    name.equals(SUBCLASS) ? type.getSimpleName().equals(parser.getString()) : isComputed(type, name);
            if (spare) {
                parser.skipChildren();
            }
            return spare;
        }

        private static boolean isComputed(Class<?> type, String name) {
            // getAmps() beside a field amps does not make "Amps" spare: that is a misspelling.
            return Arrays.stream(type.getDeclaredFields())
                            .noneMatch(field ->
                                    field.getName().equalsIgnoreCase(name) && !Modifier.isStatic(field.getModifiers()))
                    && Arrays.stream(type.getMethods())
                            .filter(method -> method.getParameterCount() == 0
                                    && !Kinds.inJdk(method.getDeclaringClass())
                                    && !Modifier.isStatic(method.getModifiers()))
                            .anyMatch(method -> method.getName().equalsIgnoreCase("get" + name)
                                    || method.getName().equalsIgnoreCase("is" + name));
        }
    }
}
