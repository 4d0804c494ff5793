/** Who is in the cluster, and where. */
@NullMarked
package dev.hopmail.core.cluster;

import org.jspecify.annotations.NullMarked;
