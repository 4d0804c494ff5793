/** The one list of all that crosses a link. It may import any package, and none imports it. */
@NullMarked
package dev.hopmail.core.wire;

import org.jspecify.annotations.NullMarked;
