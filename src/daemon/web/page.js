// What all parts of the page share. Whatever comes from the node enters the page as text, never as markup.

const PATIENCE_MS = 8000; // a console that is behind holds a conditional command for up to 5 s

export const byId = (id) => document.getElementById(id);

export class Refusal extends Error {
  constructor(status, answer) {
    super(answer.message);
    this.status = status;
    this.answer = answer;
  }
}

let clock = null; // the node's, as it read between two times of this browser's

// Between which readings of the node's clock a moment lay, as the option `given` has it. Two clocks drift apart.
export function readingsAt(time) {
  const { boot, ms, askedAt, answeredAt } = clock;
  const earliest = Math.floor(ms + (time - answeredAt) - Math.abs(time - answeredAt) / 1000);
  const latest = Math.ceil(ms + 1 + (time - askedAt) + Math.abs(time - askedAt) / 1000);
  return `${boot}.${earliest}..${boot}.${latest}`;
}

export const isOfThisBoot = (readings) => Boolean(readings?.startsWith(`${clock.boot}.`));

// The status comes often and quickly, so it gives the closest reading.
function readClock(path, response, askedAt) {
  const [boot, ms] = response.headers?.get("Emberline-Clock")?.split(".") || [];
  if (boot && (path === "v1/status" || boot !== clock?.boot) && askedAt <= Date.now()) {
    clock = { boot, ms: Number(ms), askedAt, answeredAt: Date.now() };
  }
}

// Gives the answer's lines, parsed.
export async function call(path, options = {}, patienceMs = PATIENCE_MS) {
  const askedAt = Date.now();
  const response = await fetch(path, {
    ...options,
    headers: { Authorization: `Bearer ${sessionStorage.getItem("token")}`, "Emberline-Page": location.origin },
    signal: AbortSignal.timeout(patienceMs),
  });
  readClock(path, response, askedAt);
  const lines = (await response.text()).split("\n").filter(Boolean).map((line) => JSON.parse(line));
  if (!response.ok) {
    // A proxy answers for a node that it has lost, and knows nothing of the request's fate.
    const isNodes = lines[0].ticket || (/^[a-z_]+$/.test(lines[0].error || "") && (response.status < 500 || response.status === 503));
    throw isNodes ? new Refusal(response.status, lines[0]) : new Error(response.statusText);
  }
  return lines;
}

export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children.filter((child) => child !== ""));
  return made;
}

// `means` is whatever it acts on, beyond its value: see taps.js.
export function button(className, value, means, ...children) {
  const made = Object.assign(element("button", className, ...children), { value });
  made.dataset.means = means;
  return made;
}

export const onButton = (id, act) => byId(id).addEventListener("click", (tap) => {
  const pressed = tap.target.closest("button");
  return pressed && act(pressed, tap);
});

function patch(old, next) {
  const olds = [...old.childNodes];
  olds.slice(next.childNodes.length).forEach((child) => child.remove());
  for (const [place, child] of [...next.childNodes].entries()) {
    if (!olds[place]) {
      old.append(child);
    } else if (!olds[place].cloneNode().isEqualNode(child.cloneNode())) {
      olds[place].replaceWith(child);
    } else if (!olds[place].isEqualNode(child)) {
      patch(olds[place], child);
    }
  }
}

// Leaves what has not changed alone, so that a selection lasts, a tap lands and a screen reader stays quiet.
export function show(id, ...children) {
  patch(byId(id), element("div", "", ...children));
}

export const capital = (word) => word[0].toUpperCase() + word.slice(1);

// Each fact stands apart, so that right-to-left text in one cannot reorder the others.
export function factsOf(facts) {
  return facts.filter(Boolean).flatMap((fact) => [" · ", element("bdi", "", fact)]).slice(1);
}

export function timeOfDay(utc) {
  return utc ? new Date(utc).toLocaleTimeString([], { hourCycle: "h23" }) : "";
}

export function spanOf(seconds) {
  if (seconds < 120) {
    return `${seconds < 1 ? seconds : Math.round(seconds)} s`;
  }
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}
