/** The commands that run a cluster's processes and operate it. */
@NullMarked
package dev.hopmail.cli.cluster;

import org.jspecify.annotations.NullMarked;
