// What both pages use. Names and texts come from other machines, so they enter
// a page only as text nodes, never as markup.

export const byId = (id) => document.getElementById(id);

export function element(tag, ...children) {
  const made = document.createElement(tag);
  made.append(...children);
  return made;
}

export const styled = (className, ...children) => Object.assign(element("span", ...children), { className });

export function shape(tag, attributes, ...children) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.append(...children);
  return made;
}

// The stream is split evenly into so many lanes, each with a tree of its own.
export const lanes = 4;

// fill gives an element new children. While the reader has selected text in it, it stays as it is and says so.
export function fill(parent, ...children) {
  const selection = getSelection();
  const held = !selection.isCollapsed && selection.getRangeAt(0).intersectsNode(parent);
  const fresh = parent.cloneNode(false);
  fresh.append(...children);
  const changed = !fresh.isEqualNode(parent);
  parent.classList.toggle("held", held && changed);
  if (held || !changed) return;
  const focused = parent.contains(document.activeElement) && document.activeElement.dataset.name;
  parent.replaceChildren(...fresh.childNodes);
  if (focused) parent.querySelector(`[data-name="${CSS.escape(focused)}"]`)?.focus({ preventScroll: true });
}

// about marks a link or a button as that of a node, so that it keeps the focus through a refresh.
export function about(name, control) {
  control.dataset.name = name;
  return control;
}

// link leads to a node's own page, if its address is known.
export function link({ name, address }, text = name) {
  return address ? about(name, Object.assign(element("a", text), { href: `node/${encodeURIComponent(name)}/` })) : text;
}

// Protobuf's JSON leaves zeros out, and writes 64-bit numbers as strings.
export const count = (value = 0) => BigInt(value).toLocaleString("en");
export const round = (value = 0) => Number(value).toLocaleString("en", { maximumSignificantDigits: 3 });
export const plural = (n, noun) => `${count(n)} ${noun}${Number(n) === 1 ? "" : "s"}`;

export function seconds(value = 0) {
  if (value < 1) return `${round(value * 1000)} ms`;
  if (value < 60) return `${round(value)} s`;
  const units = [[86400, "d"], [3600, "h"], [60, "min"], [1, "s"]];
  const [[size, unit], [restSize, restUnit]] = units.filter(([size]) => size <= value);
  const rest = Math.floor((value % size) / restSize);
  return `${Math.floor(value / size)} ${unit}${rest ? ` ${rest} ${restUnit}` : ""}`;
}

// clock gives a time of day in the reader's zone, with the date unless it is recent.
export function clock(time, timeStyle = "medium") {
  const date = new Date(time);
  return date.toLocaleString("en-GB", { timeStyle, ...(Date.now() - date > 12 * 3600e3 && { dateStyle: "medium" }) });
}

export function bytes(value = 0) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(1, value)) / 3));
  return `${round(value / 1000 ** power)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

// tone gives the colour of a state, as "tidewater status" names it.
export function tone(state) {
  if (state === "ready" || state === "leading") return "good";
  return state === "lagging" || state === "recovering" ? "warn" : "bad";
}

export const badge = (state) => styled(`badge ${tone(state)}`, state);

// causes has a few words for each cause of a lag.
export const causes = {
  line: "slow or cut line",
  application: "slow or stuck application",
  cores: "no word from the cores",
  waiting: "no word from the cores",
  history: "it has applied commands that were undone",
  hung: "the receiver or its machine hung",
  silent: "no report from the receiver",
  unattended: "an application has not come back",
};

// cause says in a few words why a subscription is late.
export function cause(progress) {
  if (progress.short) return "several processes have run as this worker";
  if (progress.unresponsive) return "application has stopped answering";
  if (!progress.subscribers) return "application has gone";
  return causes[progress.cause] ?? "";
}

// showTable gives each cell its heading, which a narrow screen shows beside it.
export function showTable(id, headings, rows, empty = "none") {
  const cell = (content, i) => {
    const made = element("td", content ?? "");
    made.dataset.heading = headings[i];
    return made;
  };
  const nothing = element("tr", Object.assign(element("td", empty), { colSpan: headings.length }));
  fill(byId(id), element("tr", ...headings.map((heading) => element("th", heading))),
    ...(rows.length ? rows.map((cells) => element("tr", ...cells.map(cell))) : [nothing]));
}

// showState puts the verdict in the tab too, which is all that shows of a page in the background.
export function showState(text, colour, troubles, warnings = []) {
  document.title = `${text} · ${byId("name").textContent}`;
  if (byId("state").textContent !== text) byId("state").textContent = text;
  byId("state").className = `badge ${colour}`;
  const item = (className) => (words) => Object.assign(element("li", words), { className });
  fill(byId("troubles"), ...troubles.map(item("bad")), ...warnings.map(item("warn")));
}

export function showFigures(figures) {
  fill(byId("figures"), ...Object.entries(figures).map(([name, value]) => element("div", element("dt", name), element("dd", value))));
}

// watch shows what a URL answers, again and again. Without an answer it fades what it last showed.
export async function watch(url, everyMs, show, shown = false) {
  let stale = false;
  try {
    const response = await fetch(url, { cache: "no-store", signal: AbortSignal.timeout(3 * everyMs) });
    if (!response.ok) throw new Error(await response.text());
    show(await response.json());
  } catch (error) {
    stale = true;
    showState("no answer", "bad", [`${shown ? "What you see is out of date" : "There is nothing to show"}: ${error.message}`]);
  }
  document.body.classList.toggle("stale", stale);
  setTimeout(watch, everyMs, url, everyMs, show, shown || !stale);
}
