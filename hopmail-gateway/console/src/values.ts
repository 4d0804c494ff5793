import { display, el } from "./dom";
import { count } from "./format";
import type { Message, Value } from "./model";

const CHARS_SHOWN = 4000;

function text(value: Value): string {
  return "base64" in value ? `base64 ${value.base64}` : JSON.stringify(value.value, null, 2);
}

export function valueView(value: Value, prefix = "", chars = CHARS_SHOWN): HTMLElement {
  const whole = prefix + text(value);
  if (whole.length <= chars) {
    return el("pre", "", whole);
  }
  // With the text as its `value`, `fill` replaces the button even if only the hidden end has changed.
  const onclick = () => display(el("pre", "", whole));
  const more = el("button", { type: "button", value: whole, onclick }, `Show all ${count(whole.length)} characters`);
  return el("div", "cut", el("pre", "", `${whole.slice(0, chars)}…`), more);
}

export function messageView(message: Message, chars = CHARS_SHOWN): HTMLElement {
  return valueView(message, message.kind && `${message.kind} `, chars);
}
