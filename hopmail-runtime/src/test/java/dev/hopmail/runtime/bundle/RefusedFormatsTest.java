package dev.hopmail.runtime.bundle;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonValue;
import java.io.IOException;
import java.lang.classfile.Annotation;
import java.lang.classfile.ClassFile;
import java.lang.classfile.attribute.RuntimeVisibleAnnotationsAttribute;
import java.lang.constant.ClassDesc;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.deser.jdk.StringDeserializer;

class RefusedFormatsTest {
    @TempDir
    Path folder;

    interface Position {}

    enum Labelled implements Position {
        OPEN {
            @Override
            public String toString() {
                return "off";
            }
        }
    }

    enum Declared {
        OPEN;

        @JsonValue
        @Override
        public String toString() {
            return "off";
        }
    }

    record Direct(
            @JsonDeserialize(contentUsing = StringDeserializer.class)
            List<Labelled> positions) {}

    record Hidden(
            @JsonDeserialize(using = StringDeserializer.class)
            Position position) {}

    record Mended(
            @JsonDeserialize(using = StringDeserializer.class)
            Declared position) {}

    record Plain(Labelled position) {}

    private List<String> warningsOf(byte[] jar) throws IOException {
        return RefusedFormats.in(Files.write(folder.resolve("app.jar"), jar));
    }

    @Test
    void eachReaderOfALabelledEnumIsNamed() throws IOException {
        Path classes = Files.createDirectory(folder.resolve("classes"));
        for (Class<?> type : RefusedFormatsTest.class.getNestMembers()) {
            if (type != RefusedFormatsTest.class) {
                String file = type.getName().substring(type.getPackageName().length() + 1) + ".class";
                try (var in = type.getResourceAsStream(file)) {
                    Files.copy(in, classes.resolve(file));
                }
            }
        }

        assertThat(warningsOf(Jars.ofClassPath(classes)))
                .satisfiesExactly(
                        first -> assertThat(first).contains("$Direct names", "$Labelled has labels", "@JsonValue"),
                        second -> assertThat(second).contains("$Hidden names", "$Labelled has labels"));
    }

    @Test
    void soIsAClassWithJackson2sAnnotation() throws IOException {
        Annotation old = Annotation.of(ClassDesc.of("com.fasterxml.jackson.databind.annotation.JsonNaming"));
        Path classes = Files.createDirectory(folder.resolve("classes"));
        Files.write(
                classes.resolve("Reading.class"),
                ClassFile.of()
                        .build(ClassDesc.of("Reading"), type -> type.with(RuntimeVisibleAnnotationsAttribute.of(old))));

        assertThat(warningsOf(Jars.ofClassPath(classes)))
                .singleElement()
                .asString()
                .startsWith("Reading has Jackson 2's @JsonNaming.");
    }
}
