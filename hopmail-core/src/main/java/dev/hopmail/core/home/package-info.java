/** The permanent home: where a name is created and retired, and where mail goes when pointers fail. */
@NullMarked
package dev.hopmail.core.home;

import org.jspecify.annotations.NullMarked;
