/** Takes consistent cuts of a running cluster into a folder of files, and reads them back. */
@NullMarked
package dev.hopmail.core.backup;

import org.jspecify.annotations.NullMarked;
