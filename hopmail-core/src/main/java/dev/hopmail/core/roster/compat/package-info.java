/** What earlier formats did otherwise. Their logs must replay as they ran, so nothing here ever changes. */
@NullMarked
package dev.hopmail.core.roster.compat;

import org.jspecify.annotations.NullMarked;
