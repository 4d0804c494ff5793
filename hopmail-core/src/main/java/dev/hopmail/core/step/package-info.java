/** What a host needs to go on at a named step: the marks on questions and answers, the stored form of a wait, and the steps' methods. */
@NullMarked
package dev.hopmail.core.step;

import org.jspecify.annotations.NullMarked;
