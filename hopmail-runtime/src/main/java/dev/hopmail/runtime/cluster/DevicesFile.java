package dev.hopmail.runtime.cluster;

import dev.hopmail.runtime.files.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.json.JsonMapper;

/** The devices that the machines file gave each host. A server needs them only to found the roster. */
public final class DevicesFile {
    private static final String NAME = "first-devices.json";

    private DevicesFile() {}

    public static void write(ClusterFolder folder, Map<String, List<String>> devices) throws IOException {
        Path file = folder.path().resolve(NAME);
        if (devices.isEmpty()) {
            Files.deleteIfExists(file);
        } else {
            PrivateFiles.replace(file, JsonMapper.shared().writeValueAsBytes(devices));
        }
    }

    public static Map<String, List<String>> read(ClusterFolder folder) {
        Path file = folder.path().resolve(NAME);
        try {
            return Files.exists(file) ? JsonMapper.shared().readValue(file, new TypeReference<>() {}) : Map.of();
        } catch (JacksonException e) {
            throw new IllegalArgumentException(file + " cannot be read: " + e.getOriginalMessage(), e);
        }
    }
}
