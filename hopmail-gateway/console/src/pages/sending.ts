import { type Action, field } from "../actions";
import { ApiError, call, describe, inDoubt, poll, sentence } from "../api";
import { el } from "../dom";
import { clock } from "../format";
import type { Message } from "../model";
import type { Visit } from "../page";
import { messageView } from "../values";
import {
  browserId,
  contentDigest,
  digest,
  find,
  record,
  type Send,
  sends,
  shareDraft,
  type Typed,
  typedFor,
  update,
} from "./doubts";

const ADVICE =
  `It may be saved. Send the same message again from this window, at ${location.hostname}: it cannot double. ` +
  "From another browser, a private window or another host name, it could.";
/** A browser's tabs share a lane, and take it from each other. */
const MOST_OPENINGS = 8;

interface Lane {
  agent: string;
  sender: string;
}

interface Saved {
  number: number;
  path: string;
  earlier: boolean;
}

/** A failure that leaves nothing to gain from a repeat. Its words say what became of the message. */
class Final extends Error {}

/** The cluster no longer knows whether it saved the message, so only the operator can settle it. */
class Forgotten extends Error {}

/**
 * A send is recorded before its lane opens, and is settled only when the operator leaves a dialog that shows its fate.
 * Until then the same content, from any other dialog, may be a repeat or a new message, and the operator must say which.
 */
export function sending({ caller }: Visit, agent: string): Action {
  const keyOf = (sender: string) => digest(caller.authority, sender, agent);
  // Release 0.7.0 gave all browsers this one lane, and a send in doubt can be repeated only there.
  const shared = `${caller.name}/console`;
  const inherited = sends().some((send) => send.lane === keyOf(shared) && !send.settled);
  const lane = { agent, sender: inherited ? shared : `${shared}/${browserId()}` };
  const laneKey = keyOf(lane.sender);
  const ofLane = () => sends().filter((send) => send.lane === laneKey);
  const last = ofLane().at(-1);
  const doubt = last?.settled === false ? last : undefined;
  // What this dialog has promised not to double, even if another tab settles it meanwhile.
  let promised = doubt;
  const draft = doubt && typedFor(doubt);
  const placeholder = "The message's class, such as Reading";
  const kind = el("input", { required: true, placeholder, value: draft?.kind ?? "" });
  const value = el("textarea", { required: true, value: draft?.value || "{}", rows: 5, spellcheck: false });
  const radio = () => el("input", { type: "radio", name: "meaning" });
  const [again, anew] = [radio(), radio()];
  const choice = el("div", "stack");
  /** The send that the two choices refer to. */
  let offered: Send | undefined;
  /** The last that this dialog has tried, which pressing Send again repeats. */
  let tried = "";
  const offer = (send: Send) => {
    offered = send;
    tried = "";
    choice.replaceChildren(
      el("label", "", again, " Repeat that one, so that it acts only once."),
      el("label", "", anew, " Send this as a new message, even if that one has acted."),
    );
  };

  /** The send that this content repeats, or undefined for a new message. It throws until the operator has said which. */
  const repeatedBy = (content: string): Send | undefined => {
    const twin =
      promised?.content === content
        ? (find(promised.id) ?? promised)
        : ofLane().findLast((send) => send.content === content && !send.settled);
    const chosen = twin?.id === offered?.id ? [again, anew].find((input) => input.checked) : undefined;
    again.checked = anew.checked = false;
    choice.replaceChildren();
    if (twin && chosen === anew) {
      update(twin.id, { settled: true });
      promised = undefined;
      return undefined;
    }
    if (twin && !chosen && twin.id !== tried) {
      offer(twin);
      const time = clock(new Date(twin.time).toISOString());
      throw new Error(`Nothing was sent yet. You sent the same message at ${time}. Say which this is, and press Send.`);
    }
    return twin;
  };

  const perform = async (closed: AbortSignal) => {
    const typed = { kind: kind.value.trim(), value: value.value };
    requireJson(typed.value);
    const content = contentDigest(typed);
    const repeated = repeatedBy(content);
    const known = ofLane();
    const fresh = { id: crypto.randomUUID().slice(0, 8), lane: laneKey, content, number: 0 };
    const send = record({ ...(repeated ?? fresh), settled: false }, typed);
    tried = send.id;
    const settle = () => update(send.id, { settled: true });
    try {
      const saved = await deliver(lane, send, typed);
      closed.addEventListener("abort", settle);
      // A reload closes no dialog. In a tab that is out of sight, the operator may never read the answer.
      if (!document.hidden) {
        addEventListener("pagehide", settle, { signal: closed });
      }
      return savedView(saved, repeated ? undefined : known.at(-1));
    } catch (error) {
      const now = find(send.id);
      const neverLeft = !repeated && now?.number === 0 && now.time === send.time;
      if (error instanceof Final || neverLeft) {
        promised = undefined;
        if (!closed.aborted || neverLeft) {
          settle();
        }
        throw new Error(error instanceof Final ? error.message : notSent(error));
      }
      // The advice must hold from now on, whatever another tab has shown.
      promised = now ?? send;
      update(send.id, { settled: false });
      shareDraft(send, typed);
      if (error instanceof Forgotten) {
        offer(send);
        throw error;
      }
      throw new Error(`${sentence(error)} ${ADVICE}`);
    }
  };
  return {
    label: "Send",
    question: `Send ${agent} a message from @${lane.sender}.${doubt ? ` You have not seen how the last one ended. ${ADVICE}` : ""}`,
    fields: [field("Kind", kind), field("Value, as JSON", value), choice],
    perform,
  };
}

function requireJson(value: string): void {
  try {
    JSON.parse(value);
  } catch {
    throw new Error('The value is not valid JSON, such as {"volts": 230} or "text". Nothing was sent.');
  }
}

/** A timeout's own words leave the lane's opening in doubt, which would read as doubt about the message. */
function notSent(error: unknown): string {
  const late = error instanceof ApiError && error.code === "timeout";
  return `${late ? "The cluster did not answer in time." : sentence(error)} This message was not sent.`;
}

async function deliver(lane: Lane, send: Send, { kind, value }: Typed): Promise<Saved> {
  // Spliced as text, since parsing would round numbers.
  const body = `{"kind":${JSON.stringify(kind)},"value":${value}}`;
  let tag = "";
  for (let openings = 1; ; openings++) {
    try {
      const before = find(send.id)?.number;
      const opened = await call<{ id: string; next: number }>("POST", "/v1/lanes", lane, { tag });
      tag = opened.id;
      return await deliverIn(opened, send, before, body);
    } catch (error) {
      if (!(error instanceof ApiError && (error.more.etag || error.code === "fenced")) || openings === MOST_OPENINGS) {
        throw error;
      }
      tag = error.more.etag || tag;
      await new Promise((resume) => setTimeout(resume, (openings - 1) * 100 * Math.random()));
    }
  }
}

/** Opening has fenced every earlier attempt, so a number that is still free was never saved. */
async function deliverIn(
  { id, next }: { id: string; next: number },
  send: Send,
  before: number | undefined,
  body: string,
): Promise<Saved> {
  const put = async (number: number, earlier: boolean) => {
    const path = `/v1/lanes/${id}/messages/${number}`;
    await call("PUT", path, body);
    return { number, path, earlier };
  };
  if (before && before < next) {
    try {
      return await put(before, true);
    } catch (error) {
      if (error instanceof ApiError && !inDoubt(error) && error.more.outcome === "unknown") {
        throw new Forgotten(
          `Message ${before} was saved too long ago to tell whether it was this one. Look at the agent first, since sending it anew could double it.`,
        );
      }
      if (!(error instanceof ApiError && error.code === "number-reused")) {
        throw error;
      }
    }
  }
  if (find(send.id)?.number !== before) {
    throw new ApiError(409, "Another tab is sending this message.", "fenced");
  }
  if (sends().findLast((other) => other.lane === send.lane)?.id !== send.id) {
    throw new Final("This message was not sent, since it would have arrived behind a later one.");
  }
  update(send.id, { number: next });
  return put(next, false).catch((error) => {
    throw inDoubt(error) ? error : new Final(`${sentence(error)} This message was not sent.`);
  });
}

/** `previous` is the lane's send before this one. */
function savedView({ number, path, earlier }: Saved, previous: Send | undefined): HTMLElement {
  const other = previous && find(previous.id);
  const note =
    other && !other.settled && other.number > 0 && other.number < number
      ? `Message ${other.number}, which was in doubt, was saved with other content. `
      : "";
  const words = earlier
    ? `Saved earlier, as message ${number}. It was not sent again.`
    : `${note}Saved as message ${number}.`;
  const reply = el("div", "", "Waiting for its reply…");
  poll<Message | undefined>(`${path}/reply`).then(
    (message) => reply.replaceChildren(message ? messageView(message) : "Handled, with no reply."),
    (error) => {
      const ended = error instanceof ApiError && ["rejected", "skipped"].includes(error.code);
      reply.replaceChildren(
        `${ended ? "No reply will come" : "No reply has come, but the message is saved"}: ${describe(error)}`,
      );
    },
  );
  return el("div", "stack", el("p", "", words), reply);
}
