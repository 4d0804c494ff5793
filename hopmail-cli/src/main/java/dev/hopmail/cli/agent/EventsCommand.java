package dev.hopmail.cli.agent;

import dev.hopmail.cli.Table;
import dev.hopmail.core.call.Event;
import dev.hopmail.core.client.ClientNode;
import java.util.List;
import picocli.CommandLine.Command;

/** {@code hopmail events}. */
@Command(name = "events", description = "List recent failures, changes of leader and alerts, oldest first.")
public final class EventsCommand extends HistoryCommand<Event> {
    @Override
    List<Event> fetch(ClientNode client) {
        return client.events().join();
    }

    @Override
    boolean concerns(Event event, String subject) {
        return event.subject().equals(subject) || event.kind().equals(Event.INCOMPLETE);
    }

    @Override
    Table table(List<Event> events) {
        Table table = new Table("TIME", "SEEN BY", "EVENT", "SUBJECT", "DETAIL");
        events.forEach(event ->
                table.row(Words.time(event.micros()), event.server(), event.kind(), event.subject(), event.text()));
        return table;
    }
}
