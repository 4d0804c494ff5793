"""Prints each stage of each outage as it happens, and keeps them in a table.

usage: python3 outages.py SERVER[,SERVER...] CREDENTIALS DATABASE

The table has each stage exactly once, even if this is killed, since its rows and the feed's cursor commit together.
"""

import contextlib
import sqlite3
import sys

import hopmail


def follow(servers: str, credentials: str, path: str) -> None:
    database = sqlite3.connect(path)
    database.executescript("""
        create table if not exists outages (time, incident, stage, summary);
        create table if not exists progress as select 'start' as cursor;""")
    (cursor,) = database.execute("select cursor from progress").fetchone()
    with hopmail.Client(servers, credentials) as client:
        for page in client.follow("emits", cursor, topic="outages"):
            rows = [row(record) for record in page.records]
            with database:
                database.executemany("insert into outages values (?, ?, ?, ?)", rows)
                database.execute("update progress set cursor = ?", (page.cursor,))
            for _, incident, stage, summary in rows:
                print(f"{incident} {stage}: {summary}", flush=True)


def row(record: hopmail.FeedRecord) -> tuple[str, str, str, str]:
    assert record.message, "an emit has a value"
    return record.time.isoformat(), record.agent, record.message.value["stage"], record.message.value["summary"]


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    with contextlib.suppress(KeyboardInterrupt):
        follow(*sys.argv[1:])
