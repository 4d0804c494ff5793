package dev.hopmail.runtime.format;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hopmail.api.NeedsLevel;
import dev.hopmail.core.backup.Catalog;
import dev.hopmail.core.backup.Manifest;
import dev.hopmail.core.call.Answer;
import dev.hopmail.core.cluster.MapUpdate;
import dev.hopmail.core.codec.Codec;
import dev.hopmail.core.codec.CodedBy;
import dev.hopmail.core.codec.Since;
import dev.hopmail.core.depot.state.DepotItem;
import dev.hopmail.core.depot.state.DepotRecord;
import dev.hopmail.core.depot.state.Trail;
import dev.hopmail.core.feed.Feed;
import dev.hopmail.core.feed.FeedCursor;
import dev.hopmail.core.feed.KeptRecord;
import dev.hopmail.core.home.HomeItem;
import dev.hopmail.core.home.HomeRecord;
import dev.hopmail.core.link.RelayFrame;
import dev.hopmail.core.log.ClockNotes;
import dev.hopmail.core.log.MembershipEntry;
import dev.hopmail.core.log.Snapshot;
import dev.hopmail.core.mail.Backlog;
import dev.hopmail.core.mail.Content;
import dev.hopmail.core.mail.Entry;
import dev.hopmail.core.mail.Spawn;
import dev.hopmail.core.node.Frame;
import dev.hopmail.core.node.Release;
import dev.hopmail.core.parcel.Cargo;
import dev.hopmail.core.roster.state.RosterRecord;
import dev.hopmail.core.route.Body;
import dev.hopmail.core.uplink.Action;
import dev.hopmail.core.uplink.HostFrame;
import dev.hopmail.core.uplink.WorkingCopy;
import dev.hopmail.runtime.cluster.Kit;
import dev.hopmail.runtime.net.Greeting;
import dev.hopmail.runtime.operate.JoinToken;
import dev.hopmail.runtime.server.MapFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares each level that this release reads with its listing, which {@code scripts/formats} writes. */
class FrozenFormatsTest {
    /** These are kept or passed on as bytes that name no format. */
    private static final List<Class<?>> UNLABELLED = List.of(
            HostFrame.Turned.class,
            Action.class,
            Entry.class,
            Content.class,
            Spawn.class,
            Trail.class,
            Body.Mail.class,
            Greeting.Hello.class,
            Greeting.Standing.class,
            Greeting.Welcome.class,
            JoinToken.class,
            Kit.class,
            KeptRecord.class,
            FeedCursor.Packed.class);

    private static final List<Class<?>> ROOTS = Stream.concat(
                    UNLABELLED.stream(),
                    Stream.of(
                            Frame.class,
                            DepotRecord.class,
                            DepotItem.class,
                            HomeRecord.class,
                            HomeItem.class,
                            RosterRecord.class,
                            Cargo.class,
                            Backlog.Piece.class,
                            WorkingCopy.class,
                            MembershipEntry.class,
                            Snapshot.class,
                            ClockNotes.class,
                            Manifest.class,
                            Catalog.Id.class,
                            MapFile.Saved.class,
                            MapUpdate.class,
                            RelayFrame.Contents.class,
                            Class.forName(Kit.class.getModule(), "dev.hopmail.runtime.host.CommandFile$Block")))
            .toList();

    static IntStream levels() {
        return IntStream.rangeClosed(Codec.FIRST_LEVEL, Release.CURRENT.newest());
    }

    @ParameterizedTest
    @MethodSource("levels")
    void aLevelIsAsItsListingSays(int level) throws IOException {
        Path listing = Path.of("src/test/resources/formats/level-" + level + ".txt");
        List<String> now = new ArrayList<>(new Declarations(level, ROOTS).lines());
        now.addAll(new Samples(level).lines());
        if (List.of(System.getProperty("formats.write", "").split(" ")).contains("" + level)) {
            Files.write(listing, now);
        }

        List<String> listed = Files.readAllLines(listing);
        Stream<String> changes = Stream.concat(
                listed.stream().filter(line -> !now.contains(line)).map(line -> "\n- " + line),
                now.stream().filter(line -> !listed.contains(line)).map(line -> "\n+ " + line));
        assertThat(changes)
                .as(
                        "Level %d has changed. If it is frozen, see docs/internals/formats.md. If not, run: scripts/formats %d",
                        level, level)
                .isEmpty();
    }

    private enum Misplaced {
        FIRST,
        @Since(Codec.FORMAT)
        NEW,
        SECOND
    }

    @Test
    void aNewConstantThatRenumbersAnOldOneChangesTheListing() {
        assertThat(new Declarations(Codec.FORMAT - 1, List.of(Misplaced.class)).lines())
                .singleElement()
                .asString()
                .doesNotContain("{FIRST, SECOND}");
    }

    @Test
    void eachCodecThatIsWrittenByHandHasASample() {
        assertThat(new Declarations(Codec.FORMAT, ROOTS).types())
                .filteredOn(type -> type.isAnnotationPresent(CodedBy.class))
                .isSubsetOf(Samples.CODED.keySet());
    }

    @Test
    void whatNamesNoFormatGainsNoComponent() {
        assertThat(new Declarations(Codec.FORMAT, UNLABELLED)
                        .types().stream()
                                .filter(Class::isRecord)
                                .flatMap(type -> Stream.of(type.getRecordComponents())))
                .noneMatch(component -> Declarations.since(component) > Codec.FIRST_LEVEL);
    }

    @Test
    void aCallerThatIsBehindHasAStandInForEachNewConstant() {
        int behind = Release.CURRENT.oldest();
        assertThat(new Declarations(behind, List.of(Answer.class))
                        .types().stream()
                                // A home names only the feeds of its reader's level.
                                .filter(type -> type != Feed.class)
                                .flatMap(type -> Declarations.constantsOf(type).stream())
                                .filter(constant -> Declarations.since(constant) > behind))
                .noneMatch(constant -> (constant.isAnnotationPresent(Since.class)
                                ? constant.getAnnotation(Since.class).earlier()
                                : constant.getAnnotation(NeedsLevel.class).earlier())
                        .isEmpty());
    }
}
