/** Starting a project of agents, and deploying it. */
@NullMarked
package dev.hopmail.cli.project;

import org.jspecify.annotations.NullMarked;
