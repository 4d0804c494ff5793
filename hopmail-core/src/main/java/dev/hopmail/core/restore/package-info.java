/** Makes a new era of a cluster from a backup, from copies of its folders, or from what its servers have left. */
@NullMarked
package dev.hopmail.core.restore;

import org.jspecify.annotations.NullMarked;
