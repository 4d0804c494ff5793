import { ApiError, agentPath, describe, poll } from "../api";
import { badge, type Child, card, el, empty, fill, table } from "../dom";
import { repeat } from "../feed";
import { clock } from "../format";
import { href } from "../links";
import type { Message } from "../model";
import type { Page, Visit } from "../page";
import { messageView } from "../values";

interface Step {
  number: number;
  agent: string;
  input: string;
  time: string;
  reason: string;
}

type FeedRecord = {
  feed: string;
  agent: string;
  time: string;
  topic: string;
  device: string;
  details: Partial<Record<string, string>>;
  cause: { traceparent: string | null; steps: Step[] } | null;
} & (Message | { kind?: undefined });

interface Command {
  recorded: FeedRecord;
  outcomes: FeedRecord[];
}

const HEADINGS = ["Time", "Agent", "Feed", "Topic", "Device", "Detail"];
const ROWS_SHOWN = 200;
const VALUE_CHARS = 200;
/** Each costs the homes a pass over their records. */
const SEARCH_MILLIS = 5000;

/** Why a device was switched, what an agent has done, or else all records as they commit. */
export const feedsPage: Page = (visit) => {
  const [device, agent] = [visit.query.get("device") ?? "", visit.query.get("agent") ?? ""];
  const input = (value: string, label: string) => el("input", { value, placeholder: label, ariaLabel: label });
  const [deviceInput, agentInput] = [input(device, "Device"), input(agent, "Agent")];
  const onsubmit = (event: Event) => {
    event.preventDefault();
    location.hash = href("history", { device: deviceInput.value.trim(), agent: agentInput.value.trim() });
  };
  const form = el("form", { className: "filters", onsubmit }, deviceInput, agentInput, el("button", "", "Look up"));
  const title = device ? `Commands to ${device}` : agent ? `History of ${agent}` : "Live history";
  const body = device ? whyView(visit, device, agent) : agent ? agentView(visit, agent) : liveView(visit);
  return el("div", "stack", el("div", "title", el("h1", "", title)), form, body);
};

/** `command` makes the same search in the CLI, which can show more. */
function searchView<T>({ signal }: Visit, path: string, command: string, show: (found: T) => Child[]): HTMLElement {
  const view = el("div", "stack");
  const noteView = (note: string) =>
    el("p", "muted", note, note.includes("higher limit") && ` Run: hopmail ${command} --limit N`);
  const search = () =>
    poll<T & { notes: string[] }>(path).then(
      (found) => fill(view, ...show(found), ...found.notes.map(noteView)),
      (error) => fill(view, el("p", "problem", describe(error))),
    );
  repeat(search, signal, SEARCH_MILLIS);
  return view;
}

function whyView(visit: Visit, device: string, agent: string): HTMLElement {
  return searchView<{ commands: Command[] }>(
    visit,
    `/v1/why?${new URLSearchParams({ device, agent })}`,
    `why --device ${device}${agent && ` --agent ${agent}`}`,
    ({ commands }) =>
      commands.length ? commands.toReversed().map(commandCard) : [empty("No such command is on record.")],
  );
}

function commandCard({ recorded, outcomes }: Command): HTMLElement {
  const { id, input, connector, host, bundle, command } = recorded.details;
  const steps = (recorded.cause?.steps ?? []).map((step) => [
    String(step.number),
    clock(step.time),
    historyLink("agent", step.agent),
    step.input,
    step.reason,
  ]);
  return card(
    clock(recorded.time),
    el("p", "", historyLink("agent", recorded.agent), ` gave this command while it handled ${input}`),
    recorded.kind === undefined ? el("p", "", command) : messageView(recorded),
    table(["#Step", "Time", "Agent", "Handled", "Reason"], steps, "No trace or reason led to that."),
    ...outcomes.map(({ time, details }) =>
      el("p", "", badge(details.status ?? ""), ` ${clock(time)} `, details.detail),
    ),
    outcomes.length === 0 && el("p", "", "It has not ended yet."),
    el(
      "p",
      "muted",
      `${id}, by ${connector}${host ? ` on ${host}` : ""}, from bundle ${bundle}. `,
      recorded.cause?.traceparent,
    ),
  );
}

function agentView(visit: Visit, agent: string): HTMLElement {
  return searchView<{ records: FeedRecord[] }>(
    visit,
    `${agentPath(agent)}/history?limit=${ROWS_SHOWN}`,
    `history ${agent}`,
    ({ records }) => [el("div", "card", table(HEADINGS, records.toReversed().map(row), "No record is of this agent."))],
  );
}

function liveView({ signal }: Visit): HTMLElement {
  const [problem, missed, list] = [el("p", "problem"), el("div"), el("div", "card")];
  const cursors = new Map<string, string>();
  const notes = new Map<string, string>();
  let latest: FeedRecord[] = [];
  let complete = true;
  const skip = (feed: string, why: string, to = "end") => {
    cursors.set(feed, to);
    notes.set(`${feed} ${why}`, `Records of ${feed} were left out at ${clock(new Date().toISOString())}: ${why}.`);
    fill(missed, ...[...notes.values()].map((note) => el("p", "problem", note)));
  };
  const read = async ([feed, after]: [string, string]) => {
    try {
      // A cursor grows with each restore, and proxies refuse a URL of over 8 KiB.
      const page: { records: FeedRecord[]; cursor: string; more: boolean } =
        after.length > 4_000
          ? await poll(`/v1/feeds/${feed}`, { after })
          : await poll(`/v1/feeds/${feed}?after=${after}`);
      latest = [...latest, ...page.records];
      cursors.set(feed, page.cursor);
      if (page.more) {
        skip(feed, "they came too fast to show");
      }
    } catch (error) {
      if (!(error instanceof ApiError && ["gap", "went-back"].includes(error.code))) {
        throw error;
      }
      skip(feed, error.message, error.more.cursor);
    }
  };
  const readAll = async () => {
    if (cursors.size === 0) {
      for (const { name } of (await poll<{ feeds: { name: string }[] }>("/v1/feeds")).feeds) {
        cursors.set(name, "end");
      }
    }
    for (const cursor of [...cursors]) {
      await read(cursor);
    }
  };
  repeat(async () => {
    problem.textContent = await readAll().then(() => "", describe);
    latest = latest.toSorted((a, b) => Date.parse(a.time) - Date.parse(b.time)).slice(-ROWS_SHOWN);
    complete &&= notes.size === 0 && !problem.textContent;
    const whenEmpty = complete ? "Nothing has happened since this page was opened." : "No record has been read.";
    fill(list, table(HEADINGS, latest.toReversed().map(row), whenEmpty));
  }, signal);
  return el("div", "stack", problem, missed, list);
}

function historyLink(kind: "agent" | "device", name: string): Child {
  return name && el("a", { href: href("history", { [kind]: name }) }, name);
}

function row(record: FeedRecord): Child[] {
  const details = Object.entries(record.details).map(([name, text]) => `${name}: ${text}`);
  return [
    clock(record.time),
    historyLink("agent", record.agent),
    record.feed,
    record.topic,
    historyLink("device", record.device),
    el("div", "", record.kind !== undefined && messageView(record, VALUE_CHARS), details.join(" · ")),
  ];
}
