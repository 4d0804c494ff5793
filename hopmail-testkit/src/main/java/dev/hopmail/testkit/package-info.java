/** Tests agents on the real core, in one thread and in simulated time. Start at {@link dev.hopmail.testkit.TestCluster}. */
@NullMarked
package dev.hopmail.testkit;

import org.jspecify.annotations.NullMarked;
