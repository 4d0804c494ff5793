package dev.hopmail.core.codec;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Makes a record's codec: a class with the calls that one would write by hand, a line for each component. Each call has
 * a site of its own, so the compiler inlines it.
 */
final class RecordCodec {
    private static final Map<Class<?>, String> BUILT_IN = Map.of(
            int.class,
            "Int",
            long.class,
            "Long",
            boolean.class,
            "Boolean",
            String.class,
            "String",
            byte[].class,
            "Bytes");
    private static final ClassDesc CODEC = describe(Codec.class);
    private static final ClassDesc OUT = describe(Out.class);
    private static final ClassDesc IN = describe(In.class);
    private static final MethodTypeDesc WRITE = MethodTypeDesc.of(CD_void, OUT, CD_Object);
    private static final MethodTypeDesc READ = MethodTypeDesc.of(CD_Object, IN);

    private final ClassDesc record;
    private final ClassDesc self;
    private final List<RecordComponent> components;
    private final List<RecordComponent> parts;

    private RecordCodec(Class<?> type) {
        record = describe(type);
        self = ClassDesc.of(Codec.class.getPackageName(), type.getSimpleName() + "Codec");
        components = List.of(type.getRecordComponents());
        parts = components.stream().filter(part -> builtIn(part) == null).toList();
    }

    static Codec<?> of(Class<?> type) {
        RecordCodec maker = new RecordCodec(type);
        Object parts = maker.parts.stream()
                .map(part -> Parts.of(part.getAnnotatedType()))
                .toArray(Codec<?>[]::new);
        try {
            return (Codec<?>) load(type, ClassFile.of().build(maker.self, maker::define))
                    .getConstructors()[0]
                    .newInstance(parts);
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("cannot encode " + type, e);
        }
    }

    /** A hidden class is the faster, since its final fields are trusted, but it cannot see a test tool's loader. */
    private static Class<?> load(Class<?> type, byte[] code) throws IllegalAccessException {
        if (Codec.class.getClassLoader().equals(type.getClassLoader())) {
            return MethodHandles.lookup().defineHiddenClass(code, true).lookupClass();
        }
        return new ClassLoader(type.getClassLoader()) {
            Class<?> define() {
                return defineClass(null, code, 0, code.length);
            }
        }.define();
    }

    private static ClassDesc describe(Class<?> type) {
        return ClassDesc.ofDescriptor(type.descriptorString());
    }

    private static @Nullable String builtIn(RecordComponent component) {
        return Parts.isNullable(component.getAnnotatedType()) ? null : BUILT_IN.get(component.getType());
    }

    private void define(ClassBuilder type) {
        type.withSuperclass(CODEC);
        parts.forEach(part -> type.withField(part.getName(), CODEC, ClassFile.ACC_FINAL));
        type.withMethodBody(INIT_NAME, MethodTypeDesc.of(CD_void, CODEC.arrayType()), ClassFile.ACC_PUBLIC, this::init);
        type.withMethodBody("write", WRITE, ClassFile.ACC_PUBLIC, this::write);
        type.withMethodBody("read", READ, ClassFile.ACC_PUBLIC, this::read);
    }

    private void init(CodeBuilder code) {
        code.aload(0).invokespecial(CODEC, INIT_NAME, MTD_void);
        for (int i = 0; i < parts.size(); i++) {
            code.aload(0).aload(1).loadConstant(i).aaload();
            code.putfield(self, parts.get(i).getName(), CODEC);
        }
        code.return_();
    }

    private void write(CodeBuilder code) {
        for (RecordComponent component : components) {
            String builtIn = builtIn(component);
            ClassDesc type = describe(component.getType());
            Origin origin = Origin.of(component);
            if (origin.late()) {
                // The first arguments of endComponent wait on the stack.
                code.aload(1).dup().invokevirtual(OUT, "size", MethodTypeDesc.of(CD_int));
                code.aload(1).invokevirtual(OUT, "spoiled", MethodTypeDesc.of(CD_boolean));
            }
            if (builtIn == null) {
                code.aload(0).getfield(self, component.getName(), CODEC);
            }
            code.aload(1).aload(2).checkcast(record);
            code.invokevirtual(record, component.getName(), MethodTypeDesc.of(type));
            if (builtIn == null) {
                code.invokevirtual(CODEC, "write", WRITE);
            } else {
                code.invokevirtual(OUT, "write" + builtIn, MethodTypeDesc.of(CD_void, type));
            }
            if (origin.late()) {
                code.loadConstant(origin.format());
                code.invokevirtual(OUT, "endComponent", MethodTypeDesc.of(CD_void, CD_int, CD_boolean, CD_int));
            }
        }
        code.return_();
    }

    private static CodeBuilder input(CodeBuilder code, RecordComponent component) {
        int since = Origin.of(component).format();
        code.aload(1);
        return since == 0 ? code : code.loadConstant(since).invokevirtual(IN, "since", MethodTypeDesc.of(IN, CD_int));
    }

    private void read(CodeBuilder code) {
        code.new_(record).dup();
        ClassDesc[] types = new ClassDesc[components.size()];
        Arrays.setAll(types, i -> describe(components.get(i).getType()));
        for (int i = 0; i < types.length; i++) {
            String builtIn = builtIn(components.get(i));
            if (builtIn == null) {
                code.aload(0).getfield(self, components.get(i).getName(), CODEC);
                input(code, components.get(i))
                        .invokevirtual(CODEC, "read", READ)
                        .checkcast(types[i]);
            } else {
                input(code, components.get(i)).invokevirtual(IN, "read" + builtIn, MethodTypeDesc.of(types[i]));
            }
        }
        code.invokespecial(record, INIT_NAME, MethodTypeDesc.of(CD_void, types));
        code.areturn();
    }
}
