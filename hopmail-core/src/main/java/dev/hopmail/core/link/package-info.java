/** What every link does, over sockets and in the simulator alike: priorities, fragments, and the links that servers share. */
@NullMarked
package dev.hopmail.core.link;

import org.jspecify.annotations.NullMarked;
