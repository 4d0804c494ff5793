/** Small files that are private, and that outlast a power cut. */
@NullMarked
package dev.hopmail.runtime.files;

import org.jspecify.annotations.NullMarked;
