/** What every group's member does, whichever service its log carries: batching, finding leaders, answering calls. */
@NullMarked
package dev.hopmail.core.group;

import org.jspecify.annotations.NullMarked;
