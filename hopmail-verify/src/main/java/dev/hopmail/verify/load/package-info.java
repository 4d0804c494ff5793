/** The clients and devices of a run. */
@NullMarked
package dev.hopmail.verify.load;

import org.jspecify.annotations.NullMarked;
