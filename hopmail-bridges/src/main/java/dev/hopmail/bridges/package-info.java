/** Programs that read a broker and send its records as a source. They use only the public client. */
@NullMarked
package dev.hopmail.bridges;

import org.jspecify.annotations.NullMarked;
