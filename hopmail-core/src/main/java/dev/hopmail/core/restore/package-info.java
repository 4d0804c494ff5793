/** The operator's step that lets a cluster go on from copies of its servers' data. */
@NullMarked
package dev.hopmail.core.restore;

import org.jspecify.annotations.NullMarked;
