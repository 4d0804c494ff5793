/** Numbered channels that carry an agent from one replicated log to another, exactly once. */
@NullMarked
package dev.hopmail.core.parcel;

import org.jspecify.annotations.NullMarked;
