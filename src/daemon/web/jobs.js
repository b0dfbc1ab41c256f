// Jobs, whose commands the console makes: plans, tests and the steps of sectors. Each is saved before it goes,
// and one with no sure answer stands until it has one, or somebody dismisses it.

import { ask } from "./ask.js";
import { Refusal, button, call, element, factsOf, onButton, timeOfDay } from "./page.js";
import { datedNow, randomWord } from "./rows.js";
import { mayHaveMissed } from "./taps.js";

const PATIENCE_MS = 90000; // beyond the console's own wait
const WAITING_MAX = 3; // a browser has six connections to a node for all its tabs, and a Close needs one

let jobs = JSON.parse(sessionStorage.getItem("jobs")) || [];
let waits = []; // the controllers of the newest requests, or null for another tab's
let slowdown = 1;
const inFlight = new Set();
const takers = {};
const tabs = new BroadcastChannel("jobs");

export const lostJobs = () => jobs.filter((job) => !inFlight.has(job));
export const jobHeadline = () => lostJobs().length > 0 && ["bad", "Outcome unknown: ", ...factsOf(lostJobs().map(({ words }) => words))];

// `take` gets each answer to a job of that kind.
export function onAnswer(kind, take) {
  takers[kind] = take;
}

export function paceJobs(status) {
  ({ slowdown } = status.radio);
}

export function dropJobs(isDropped) {
  jobs = jobs.filter((job) => !isDropped(job));
  sessionStorage.setItem("jobs", JSON.stringify(jobs));
}

// The console goes on with a job whose answer nobody waits for.
function countWait(controller) {
  waits.push(controller);
  waits.slice(0, -WAITING_MAX).forEach((each) => each?.abort());
  waits = waits.slice(-WAITING_MAX);
}

async function post([path, options]) {
  const controller = new AbortController();
  const timer = setTimeout(() => controller.abort(), PATIENCE_MS * slowdown);
  countWait(controller);
  tabs.postMessage("waits");
  try {
    const query = new URLSearchParams({ ...options, ...await datedNow() });
    return (await call(`${path}?${query}`, { method: "POST", signal: controller.signal }))[0];
  } finally {
    clearTimeout(timer);
    waits = waits.filter((each) => each !== controller);
  }
}

function wordsFor(error, isFirstTry) {
  if (!(error instanceof Refusal)) {
    return "No answer came, so it may or may not have gone out.";
  }
  if (error.status === 404) {
    return "No such run has gone out in this incident. If it is wanted, start it anew.";
  }
  return isFirstTry ? `It is not decided: ${error.message}` : `The last try was refused: ${error.message}`;
}

// The refusal of a repeat does not tell what the first try did.
async function attempt(job, request, isFirstTry) {
  inFlight.add(job);
  try {
    const answer = await post(request);
    dropJobs((each) => each === job);
    takers[job.kind]?.(answer);
    return "";
  } catch (error) {
    const isRefused = isFirstTry && error instanceof Refusal && error.status < 500;
    Object.assign(job, { why: wordsFor(error, isFirstTry) });
    dropJobs((each) => each === job && isRefused);
    return isRefused ? error.message : "";
  } finally {
    inFlight.delete(job);
  }
}

// A request is a path and its options. `again` is one that does no more than this one could. Gives the reason if it was refused.
export function askForJob(kind, words, request, again = request) {
  const job = { key: String(randomWord()), kind, words, again, time: Date.now(), why: wordsFor() };
  jobs.unshift(job);
  dropJobs(() => false);
  return attempt(job, request, true);
}

export function drawJob({ key, words, time, why }, answers) {
  const again = button("again job", key, "again", "Try again");
  again.dataset.sends = "";
  return element("li", "",
    element("div", "what", element("bdi", "payload", words), " ", element("span", "facts", timeOfDay(time))),
    element("span", "state bad", "unknown"),
    element("div", "detail", why),
    element("div", "reason", again, answers ? button("quiet job", key, "dismiss", "Dismiss") : ""));
}

export function startJobs(redraw) {
  tabs.onmessage = () => countWait(null);
  onButton("owed-rows", async (pressed, tap) => {
    const job = pressed.matches(".job") && lostJobs().find(({ key }) => key === pressed.value);
    if (job && pressed.dataset.means === "dismiss") {
      dropJobs((each) => each === job);
    } else if (job && (!mayHaveMissed(tap) || await ask([element("bdi", "", job.words), ": try again?"], "Try again"))) {
      attempt(job, job.again, false).then(redraw);
    }
    redraw();
  });
}
