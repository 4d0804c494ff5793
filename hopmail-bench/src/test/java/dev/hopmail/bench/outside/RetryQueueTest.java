package dev.hopmail.bench.outside;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RetryQueueTest {
    @Test
    void eachAnswerLetsTheOldestWaitingRetryGo() {
        RetryQueue retries = new RetryQueue(Runnable::run);
        List<Integer> tried = new ArrayList<>();
        IntStream.range(0, 10_000).forEach(i -> retries.add(() -> tried.add(i)));
        assertThat(tried).hasSize(RetryQueue.AT_ONCE);

        retries.answered();
        retries.answered();

        assertThat(tried)
                .isEqualTo(IntStream.range(0, RetryQueue.AT_ONCE + 2).boxed().toList());
    }
}
