export type Child = Node | string | false | null | undefined;

type Properties<K extends keyof HTMLElementTagNameMap> = Partial<HTMLElementTagNameMap[K]> & { innerHTML?: never };

/** Builds an element. Strings become text nodes, so no name or state is ever read as markup. */
export function el<K extends keyof HTMLElementTagNameMap>(
  tag: K,
  properties: Properties<K> | string = "",
  ...children: Child[]
): HTMLElementTagNameMap[K] {
  const element = document.createElement(tag);
  Object.assign(element, typeof properties === "string" ? { className: properties } : properties);
  element.append(...present(children));
  return element;
}

/** Replaces an element's children unless nothing changed, which keeps the selection, the focus and a click under way. */
export function fill(parent: Element, ...children: Child[]): void {
  const fresh = parent.cloneNode() as Element;
  fresh.append(...present(children));
  if (!fresh.isEqualNode(parent)) {
    parent.replaceChildren(...fresh.childNodes);
  }
}

function present(children: Child[]): (Node | string)[] {
  return children.filter((child): child is Node | string => Boolean(child));
}

export function card(title: string, ...children: Child[]): HTMLElement {
  return el("section", { className: "card", ariaLabel: title }, el("h2", "", title), ...children);
}

export function openDialog(form: HTMLFormElement): HTMLDialogElement {
  const dialog: HTMLDialogElement = el("dialog", { onclose: () => dialog.remove() }, form);
  document.body.append(dialog);
  dialog.showModal();
  return dialog;
}

/** Shows something to read, in a dialog. */
export function display(...children: Child[]): void {
  const buttons = el("div", "buttons", el("button", "", "Close"));
  openDialog(el("form", { method: "dialog", className: "reading" }, ...children, buttons));
}

export function empty(text: string): HTMLElement {
  return el("p", "empty", text);
}

/** A word in the colour that the style sheet gives it. */
export function badge(word: string, text = word): HTMLElement {
  return el("span", `badge ${word}`, text);
}

/** A heading that starts with # marks a column of numbers. */
export function table(headings: string[], rows: Child[][], whenEmpty: string): HTMLElement {
  if (rows.length === 0) {
    return empty(whenEmpty);
  }
  const style = (column: number) => (headings[column]?.startsWith("#") ? "number" : "");
  return el(
    "table",
    "",
    el("thead", "", el("tr", "", ...headings.map((text, i) => el("th", style(i), text.replace(/^#/, ""))))),
    el("tbody", "", ...rows.map((row) => el("tr", "", ...row.map((cell, i) => el("td", style(i), cell))))),
  );
}

export function canvas2d(canvas: HTMLCanvasElement): CanvasRenderingContext2D {
  const context = canvas.getContext("2d");
  if (!context) {
    throw new Error("This browser cannot draw on a canvas.");
  }
  return context;
}

/** Clears a canvas and gives it one pixel for each of the screen's, keeping CSS pixels as the unit. */
export function resetCanvas(context: CanvasRenderingContext2D): { width: number; height: number } {
  const { canvas } = context;
  const { clientWidth: width, clientHeight: height } = canvas;
  canvas.width = width * devicePixelRatio;
  canvas.height = height * devicePixelRatio;
  context.scale(devicePixelRatio, devicePixelRatio);
  return { width, height };
}
