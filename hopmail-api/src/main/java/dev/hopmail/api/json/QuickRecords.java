package dev.hopmail.api.json;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.deser.BeanDeserializerBuilder;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.std.StdValueInstantiator;
import tools.jackson.databind.introspect.AnnotatedConstructor;
import tools.jackson.databind.util.ClassUtil;

/** Keeps the method handle that calls a record's constructor. Jackson would adapt one anew for each value. */
final class QuickRecords extends ValueDeserializerModifier {
    private static final long serialVersionUID = 1;

    @Override
    public BeanDeserializerBuilder updateBuilder(
            DeserializationConfig config, BeanDescription.Supplier bean, BeanDeserializerBuilder builder) {
        if (bean.getBeanClass().isRecord()
                && builder.getValueInstantiator() instanceof StdValueInstantiator general
                && general.getClass() == StdValueInstantiator.class
                && general.getWithArgsCreator() instanceof AnnotatedConstructor constructor
                && constructor.getAnnotated().trySetAccessible()) {
            builder.setValueInstantiator(new Creator(general, spreading(constructor.getAnnotated())));
        }
        return builder;
    }

    private static MethodHandle spreading(Constructor<?> accessible) {
        try {
            return MethodHandles.lookup()
                    .unreflectConstructor(accessible)
                    .asFixedArity()
                    .asSpreader(Object[].class, accessible.getParameterCount())
                    .asType(MethodType.methodType(Object.class, Object[].class));
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(accessible + " was made accessible", e);
        }
    }

    private static final class Creator extends StdValueInstantiator {
        private final MethodHandle constructor;

        Creator(StdValueInstantiator general, MethodHandle constructor) {
            super(general);
            this.constructor = constructor;
        }

        @Override
        public Object createFromObjectWith(DeserializationContext context, Object[] arguments) {
            try {
                return (Object) constructor.invokeExact(arguments);
            } catch (Throwable e) {
                ClassUtil.throwIfError(e);
                return context.handleInstantiationProblem(getValueClass(), arguments, rewrapCtorProblem(context, e));
            }
        }
    }
}
