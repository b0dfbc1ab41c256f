// What all parts of the page share. Whatever comes from the node enters the page as text, never as markup.

const PATIENCE_MS = 8000; // a console that is behind holds a conditional command for up to 5 s
const CLOCKS_APART_MS = 100;
const DRIFT = 0.001;
const FAR_AHEAD_MS = 1e10; // the node then takes the arrival for the end

export const byId = (id) => document.getElementById(id);

export class Refusal extends Error {
  constructor(status, answer) {
    super(answer.message);
    this.status = status;
    this.answer = answer;
  }
}

let clock = null; // the node's, as it read between two moments of this browser's

// The time of day can be set, and the page's own clock can stand while a phone sleeps. So a moment has both.
export const moment = () => ({ day: Date.now(), own: performance.now(), page: performance.timeOrigin });

// The least and the most time from one moment to another, in either order. A day that was set back hides any sleep.
function timeBetween(from, to) {
  const [day, own] = [to.day - from.day, to.own - from.own];
  if (from.page !== to.page) {
    return to.page === performance.timeOrigin ? [0, Infinity] : [-Infinity, 0];
  }
  const far = Math.sign(own) * (day - own) < -CLOCKS_APART_MS ? Math.sign(own) * Infinity : day;
  const [least, most] = [Math.min(own, far), Math.max(own, far)];
  return [least - Math.abs(least) * DRIFT, most + Math.abs(most) * DRIFT];
}

// Between which readings of the node's clock a moment lay, as the option `given` has it.
export function readingsAt(time, { boot, ms, asked, answered } = clock) {
  const earliest = Math.floor(ms + timeBetween(answered, time)[0]);
  const latest = Math.ceil(ms + 1 + Math.min(timeBetween(asked, time)[1], FAR_AHEAD_MS));
  return `${Number.isFinite(earliest) ? `${boot}.${earliest}` : ""}..${boot}.${latest}`;
}

// Whether this browser has slept, or had its clock set, since it read the node's.
export function hasLostTime() {
  const [least, most] = timeBetween(clock.asked, moment());
  return most * (1 - 2 * DRIFT) - least > CLOCKS_APART_MS;
}

export const isOfThisBoot = (readings) => Boolean(readings?.startsWith(`${clock.boot}.`));

// The status comes often and quickly, so it gives the closest reading.
function readClock(path, reading, asked) {
  const [boot, ms] = reading.split(".");
  if (path === "v1/status" || boot !== clock?.boot) {
    clock = { boot, ms: Number(ms), asked, answered: moment() };
  }
}

// Gives the answer's lines, parsed.
export async function call(path, options = {}, patienceMs = PATIENCE_MS) {
  const asked = moment();
  const response = await fetch(path, {
    ...options,
    headers: { Authorization: `Bearer ${sessionStorage.getItem("token")}`, "Emberline-Page": location.origin },
    signal: options.signal || AbortSignal.timeout(patienceMs),
  });
  // A proxy answers for a node that it has lost, and knows nothing of the request's fate.
  const reading = response.headers?.get("Emberline-Clock");
  if (reading) {
    readClock(path, reading, asked);
  } else if (!response.ok || options.method === "POST") {
    throw new Error(response.statusText);
  }
  const lines = (await response.text()).split("\n").filter(Boolean).map((line) => JSON.parse(line));
  if (!response.ok) {
    throw new Refusal(response.status, lines[0]);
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
