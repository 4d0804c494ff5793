package dev.hopmail.runtime.format;

import dev.hopmail.api.NeedsLevel;
import dev.hopmail.client.AgentInfo;
import dev.hopmail.core.codec.CodedBy;
import dev.hopmail.core.codec.Since;
import dev.hopmail.core.codec.Tag;
import dev.hopmail.core.depot.state.Trail;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.Actions;
import dev.hopmail.core.uplink.Memory;
import dev.hopmail.core.wire.WireTypes;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The declarations that make up one level's format, found by following components and alternatives from some roots. */
final class Declarations {
    /** What a class that stays encoded has inside. */
    private static final Map<Class<?>, Class<?>> CONTENTS = Map.of(
            Actions.class, Action.class, Trail.class, AgentInfo.Hop.class, Memory.Image.class, Memory.Parts.class);

    private final int level;
    private final Set<Class<?>> types = new LinkedHashSet<>();
    private final List<String> lines = new ArrayList<>();

    Declarations(int level, Collection<Class<?>> roots) {
        this.level = level;
        had(roots.stream()).forEach(this::visit);
    }

    static int since(AnnotatedElement element) {
        Since own = element.getAnnotation(Since.class);
        NeedsLevel api = element.getAnnotation(NeedsLevel.class);
        return own != null ? own.value() : api != null ? api.value() : 0;
    }

    static List<Field> constantsOf(Class<?> type) {
        return Stream.of(type.getFields()).filter(Field::isEnumConstant).toList();
    }

    Set<Class<?>> types() {
        return types;
    }

    /** One for each record, enum and alternative. */
    List<String> lines() {
        return lines.stream().sorted().toList();
    }

    private static String nameOf(Class<?> type) {
        return type.getTypeName()
                .substring(type.getTypeName().lastIndexOf('.') + 1)
                .replace('$', '.');
    }

    private String visit(Class<?> type) {
        String name = nameOf(type);
        if (!types.add(type)) {
            return name;
        }
        if (type.isAnnotationPresent(CodedBy.class)) {
            lines.add(name + " is coded by hand"
                    + (CONTENTS.containsKey(type) ? ", and holds " + visit(CONTENTS.get(type)) : ""));
        } else if (type.isEnum()) {
            // A constant is written as its position, so a later one that is not last changes those behind it.
            lines.add(name
                    + constantsOf(type).stream()
                            .takeWhile(constant -> since(constant) <= level)
                            .map(Field::getName)
                            .collect(Collectors.joining(", ", " {", "}")));
        } else if (type.isRecord()) {
            lines.add(name
                    + had(Stream.of(type.getRecordComponents()))
                            .map(this::describe)
                            .collect(Collectors.joining(", ", "(", ")")));
        } else if (type.isInterface()) {
            had(alternativesOf(type).distinct())
                    .forEach(each -> lines.add("%s #%03d %s"
                            .formatted(name, each.getAnnotation(Tag.class).value(), visit(each))));
        }
        return name;
    }

    private <T extends AnnotatedElement> Stream<T> had(Stream<T> elements) {
        return elements.filter(element -> since(element) <= level);
    }

    private static Stream<Class<?>> alternativesOf(Class<?> type) {
        if (type.isRecord()) {
            return Stream.of(type);
        }
        List<Class<?>> members = type.isSealed()
                ? List.of(type.getPermittedSubclasses())
                : Objects.requireNonNull(new WireTypes().alternatives().get(type), type::getName);
        return members.stream().flatMap(Declarations::alternativesOf);
    }

    private String describe(RecordComponent component) {
        return describe(component.getAnnotatedType()) + " " + component.getName()
                + (since(component) == 0 ? "" : " since " + since(component));
    }

    private String describe(AnnotatedType type) {
        String plain = type instanceof AnnotatedParameterizedType generic
                ? Stream.of(generic.getAnnotatedActualTypeArguments())
                        .map(this::describe)
                        .collect(Collectors.joining(": ", "[", "]"))
                : visit((Class<?>) type.getType());
        return plain + (type.isAnnotationPresent(Nullable.class) ? "?" : "");
    }
}
