package dev.hopmail.runtime.bundle;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.attribute.RecordComponentInfo;
import java.lang.classfile.attribute.SignatureAttribute;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.reflect.AccessFlag;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/** Compares two jars' records, enums and sealed types, which is what state and mail are mostly made of. None of their code runs. */
final class Shapes {
    private Shapes() {}

    /** The names of the classes in both jars whose components, constants or subclasses differ, in any way but their order. */
    static List<String> changed(Path first, Path second) throws IOException {
        List<String> changed = new ArrayList<>();
        try (ZipFile one = new ZipFile(first.toFile());
                ZipFile other = new ZipFile(second.toFile())) {
            for (ZipEntry entry : Collections.list(one.entries())) {
                ZipEntry twin = other.getEntry(entry.getName());
                if (entry.getName().endsWith(".class") && twin != null && twin.getCrc() != entry.getCrc()) {
                    ClassModel before = parse(one, entry);
                    if (!shapeOf(before).equals(shapeOf(parse(other, twin)))) {
                        changed.add(before.thisClass()
                                .asInternalName()
                                .replace('/', '.')
                                .replace('$', '.'));
                    }
                }
            }
        }
        return changed;
    }

    private static ClassModel parse(ZipFile jar, ZipEntry entry) throws IOException {
        try (InputStream in = jar.getInputStream(entry)) {
            return ClassFile.of().parse(in.readAllBytes());
        }
    }

    private static Set<String> shapeOf(ClassModel type) {
        Stream<String> components = type.findAttribute(Attributes.record()).stream()
                .flatMap(attribute -> attribute.components().stream())
                .map(Shapes::describe);
        Stream<String> constants = type.fields().stream()
                .filter(field -> field.flags().has(AccessFlag.ENUM))
                .map(field -> field.fieldName().stringValue());
        // An enum's are only the bodies of its constants.
        Stream<String> subclasses = type.findAttribute(Attributes.permittedSubclasses()).stream()
                .filter(_ -> !type.flags().has(AccessFlag.ENUM))
                .flatMap(attribute -> attribute.permittedSubclasses().stream())
                .map(ClassEntry::asInternalName);
        return Stream.of(components, constants, subclasses)
                .flatMap(parts -> parts)
                .collect(Collectors.toSet());
    }

    private static String describe(RecordComponentInfo component) {
        return component.name().stringValue() + " "
                + component
                        .findAttribute(Attributes.signature())
                        .map(SignatureAttribute::signature)
                        .orElse(component.descriptor())
                        .stringValue();
    }
}
