/** Bundles: jars of agents that an operator deploys and hosts fetch. */
@NullMarked
package dev.hopmail.runtime.bundle;

import org.jspecify.annotations.NullMarked;
