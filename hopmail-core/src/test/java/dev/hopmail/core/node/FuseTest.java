package dev.hopmail.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import org.junit.jupiter.api.Test;

class FuseTest {
    @Test
    void leavesNoQuestionToADefaultThatItsMemberMayHaveReplaced() {
        assertThat(Fuse.class.getMethods())
                .filteredOn(method -> method.getDeclaringClass().equals(Node.class))
                .extracting(Method::getName)
                .isEmpty();
    }
}
