/** A cluster's folder and files, and the running of one machine's share of its processes. */
@NullMarked
package dev.hopmail.runtime.cluster;

import org.jspecify.annotations.NullMarked;
