package dev.hopmail.verify.load;

import java.nio.file.Path;
import java.util.List;

/** A running cluster, and a credentials folder for each client role. */
public record Target(List<String> seeds, Path admin, Path sender, Path reader) {}
