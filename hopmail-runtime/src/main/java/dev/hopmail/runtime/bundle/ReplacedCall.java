package dev.hopmail.runtime.bundle;

import dev.hopmail.api.Replaced;
import dev.hopmail.client.HopmailException;
import dev.hopmail.client.Problem;
import java.io.IOException;
import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A call in a jar that the API keeps only for bundles that are already stored. */
record ReplacedCall(String caller, String name, Replaced replaced) {
    static List<ReplacedCall> allIn(Path jar) throws IOException {
        List<ReplacedCall> calls = new ArrayList<>();
        ApiUse.forEachClass(jar, model -> addFrom(model, calls));
        return calls;
    }

    private static void addFrom(ClassModel model, List<ReplacedCall> calls) {
        for (PoolEntry entry : model.constantPool()) {
            if (entry instanceof MemberRefEntry member) {
                ApiUse.resolve(member)
                        .map(found -> found.getAnnotation(Replaced.class))
                        .ifPresent(replaced -> calls.add(new ReplacedCall(
                                model.thisClass().asInternalName().replace('/', '.'), nameOf(member), replaced)));
            }
        }
    }

    private static String nameOf(MemberRefEntry member) {
        String owner = member.owner().asSymbol().displayName();
        return member.name().equalsString("<init>")
                ? "new " + owner
                : owner + "." + member.name().stringValue();
    }

    /** A cluster that lacks the replacement must still take the old call. */
    void refuseAt(int level, String jar) {
        if (level >= replaced.level()) {
            throw new HopmailException(
                    Problem.INVALID,
                    jar + " was not deployed: " + caller + " calls " + name
                            + ", which is kept only for bundles that are already stored. Write " + replaced.by());
        }
    }
}
