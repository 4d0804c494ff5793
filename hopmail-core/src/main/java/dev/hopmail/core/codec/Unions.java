package dev.hopmail.core.codec;

import java.util.List;
import java.util.Map;

/**
 * Lists the alternatives of interfaces that cannot be sealed, because those live in several packages. It is a service,
 * so that no such interface has to import the packages that depend on it.
 */
public interface Unions {
    Map<Class<?>, List<Class<?>>> alternatives();
}
