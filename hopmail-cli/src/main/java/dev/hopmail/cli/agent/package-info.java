/** Commands that find, message and steer agents. */
@NullMarked
package dev.hopmail.cli.agent;

import org.jspecify.annotations.NullMarked;
