import { type Action, field } from "../actions";
import { ApiError, call, describe, inDoubt, poll } from "../api";
import { el } from "../dom";
import type { Message } from "../model";
import type { Visit } from "../page";
import { messageView } from "../values";
import { DoubtStore } from "./doubts";

const ADVICE = "It may be saved. Send the same message again from this browser, at this host name: it cannot double.";

export function sending({ caller }: Visit, agent: string): Action {
  const sender = `${caller.name}/console`;
  const store = new DoubtStore(caller.authority, sender, agent);
  // Kept here too, since another tab may settle it while this dialog still gives the advice.
  let doubt = store.get();
  const settle = () => {
    store.remove(doubt);
    doubt = null;
  };
  const placeholder = "The message's class, such as Reading";
  const kind = el("input", { required: true, placeholder, value: doubt?.kind ?? "" });
  const value = el("textarea", { required: true, value: doubt?.value || "{}", rows: 5, spellcheck: false });

  const send = async () => {
    doubt ??= store.get();
    // Spliced as text, since parsing would round numbers.
    const body = `{"kind":${JSON.stringify(kind.value.trim())},"value":${value.value}}`;
    // Opening fences every earlier attempt, so a number that is still free was never saved.
    const lane = await call<{ id: string; next: number }>("POST", "/v1/lanes", { agent, sender });
    const path = (number: number) => `/v1/lanes/${lane.id}/messages/${number}`;
    let earlier = "";
    if (doubt && doubt.number < lane.next) {
      const { number } = doubt;
      const refusal = await call("PUT", path(number), body).then(() => "", lasting);
      settle();
      if (!refusal) {
        return saved(`Saved earlier, as message ${number}. It was not sent again.`, path(number));
      }
      if (refusal === "too-old") {
        throw new Error(`Message ${number} was saved too long ago to tell whether it was this one.`);
      }
      earlier = `Message ${number}, which was in doubt, was saved with other content. `;
    }
    const fresh = { number: lane.next, kind: kind.value, value: value.value };
    doubt = null;
    store.set(fresh);
    doubt = fresh;
    await call("PUT", path(lane.next), body).catch((error) => {
      if (!inDoubt(error)) {
        settle();
      }
      throw error;
    });
    settle();
    return saved(`${earlier}Saved as message ${lane.next}.`, path(lane.next));
  };
  return {
    label: "Send",
    question: `Send ${agent} a message from @${sender}.${doubt ? ` The last one had no answer. ${ADVICE}` : ""}`,
    fields: [field("Kind", kind), field("Value, as JSON", value)],
    perform: async () => {
      JSON.parse(value.value);
      return send().catch((error) => {
        const advice = store.get()?.number === doubt?.number ? ADVICE : "It may be saved: see the later Send's answer.";
        throw new Error(`${describe(error)} ${doubt ? advice : "This message was not sent now."}`);
      });
    },
  };
}

/** The code of a refusal that ends the doubt about a number. Any other failure is thrown on. */
function lasting(error: unknown): string {
  if (error instanceof ApiError && ["number-reused", "too-old"].includes(error.code)) {
    return error.code;
  }
  throw error;
}

function saved(words: string, path: string): HTMLElement {
  const reply = el("div", "", "Waiting for its reply…");
  poll<Message | undefined>(`${path}/reply`).then(
    (message) => reply.replaceChildren(message ? messageView(message) : "Handled, with no reply."),
    (error) => reply.replaceChildren(`No reply: ${describe(error)}`),
  );
  return el("div", "stack", el("p", "", words), reply);
}
