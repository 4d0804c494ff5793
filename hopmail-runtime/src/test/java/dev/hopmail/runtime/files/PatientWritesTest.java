package dev.hopmail.runtime.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PatientWritesTest {
    @Test
    void itsCallerGoesOnWhileAWriteHangsAndLaterWritesKeepTheirOrder() {
        PatientWrites writes = new PatientWrites(Duration.ZERO);
        CompletableFuture<Void> disk = new CompletableFuture<>();
        CompletableFuture<Boolean> second = new CompletableFuture<>();
        writes.execute(disk::join);
        writes.execute(() -> second.complete(disk.isDone()));
        disk.complete(null);
        assertThat(second.join()).isTrue();
    }
}
