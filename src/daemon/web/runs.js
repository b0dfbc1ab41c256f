// The plans, and the newest runs with each step at each unit. The console judges all of it.

import { ask } from "./ask.js";
import { askForJob, dropJobs, lostJobs, onAnswer } from "./jobs.js";
import { button, byId, call, element, factsOf, onButton, show, timeOfDay } from "./page.js";
import { nameOf } from "./roster.js";
import { randomWord } from "./rows.js";
import { mayHaveMissed } from "./taps.js";

const PLANS_POLL_MS = 5000;
const UNITS_SHOWN = 12; // of a step, until somebody asks for all
const TONES = { done: "good", "called off": "plain", running: "wait", "calling off": "wait", waiting: "wait", "no word": "wait", "no report": "wait" };

let plans = [];
let plansAt = -Infinity;
let fileFault = "";
let runs = [];
let problem = "";
let redraw = null;
const busy = new Set();
const unfolded = new Set();
let touched = new Set(JSON.parse(sessionStorage.getItem("touched-runs"))); // the runs of the last job, whose ends the crew waits to see

const newestFirst = (one, other) => other.index - one.index;

function touch(ids) {
  touched = new Set(ids);
  sessionStorage.setItem("touched-runs", JSON.stringify(ids));
}

export async function refreshRuns() {
  if (performance.now() - plansAt > PLANS_POLL_MS) {
    plansAt = performance.now();
    [plans, fileFault] = await call("v1/plans").then((lines) => [lines, ""], (error) => [[], `No plan can be read: ${error.message}`]);
  }
  const newest = await call("v1/runs?stale");
  const lost = lostJobs().filter(({ kind }) => kind === "start").map(({ again }) => again[1].id);
  const older = await Promise.all([...new Set([...touched, ...lost])].filter((id) => !newest.some((run) => run.id === id)).map((id) => call(`v1/runs?stale&id=${id}`)));
  runs = [...newest, ...older.flat()].sort(newestFirst);
  const found = lost.filter((id) => runs.some((run) => run.id === id)); // its card tells the rest
  if (found.length > 0) {
    touch([...touched, ...found]);
    dropJobs(({ kind, again }) => kind === "start" && found.includes(again[1].id));
  }
}

const stepWords = ({ topic, action, to, start_s: start }) =>
  `${["gate", "siren"].includes(topic) ? "" : `${topic} `}${action} ${to}${start > 0 ? ` after ${start} s` : ""}`;
const badge = (state) => element("span", `state ${TONES[state] || "bad"}`, state);

function stepRow(step, run) {
  const units = [...step.units].sort((one, other) => (other.state === step.state) - (one.state === step.state));
  const shown = unfolded.has(run.id) ? units : units.slice(0, UNITS_SHOWN);
  return element("li", "", element("bdi", "name text", stepWords(step)), badge(step.state),
    element("div", "detail", ...factsOf([step.summary, step.starts && `from ${timeOfDay(step.starts)}`])),
    ...shown.map(({ node, name, state, reason, done_by: time }) => element("div", "detail facts",
      ...factsOf([name || `node ${node}`, time ? `done by ${timeOfDay(time)}` : state, reason]))));
}

function control(word, value, className = "quiet") {
  const made = Object.assign(button(className, value, word, word), { disabled: busy.has(`${word} ${value}`) });
  made.dataset.sends = "";
  return made;
}

function runCard(run, mayAct) {
  const steps = [...run.steps, ...run.call_offs];
  return element("div", "run",
    element("h2", "", element("bdi", "text", run.name), badge(run.state)),
    element("p", "facts", ...factsOf([`from ${nameOf(run.console)}`, timeOfDay(run.time), !run.whole && "this console may lack other runs"])),
    element("div", "buttons", mayAct && run.can_call_off ? control("Call off", run.id, "") : "",
      mayAct && run.state === "half sent" ? control("Finish", run.id) : "",
      steps.some(({ units }) => units.length > UNITS_SHOWN) ? button("quiet", run.id, "fold", unfolded.has(run.id) ? "Fewer units" : "All units") : ""),
    element("ul", "outcomes", ...steps.map((step) => stepRow(step, run))));
}

export function showRuns(status) {
  const shown = runs.filter((run, place) => place === 0 || run.state === "half sent" || touched.has(run.id)
    || (run.can_call_off && (run.state !== "done" || runs.findIndex(({ name }) => name === run.name) === place)));
  const buttons = status.read_only ? [] : plans.map(({ name }) => Object.assign(control("Run", name, ""), { textContent: name }));
  byId("plans").hidden = buttons.length + shown.length === 0 && !fileFault && !problem;
  show("plan-buttons", ...buttons);
  show("plan-problem", problem || fileFault);
  show("runs", ...shown.map((run) => runCard(run, !status.read_only)));
}

function take(run) {
  const answered = [run, ...run.earlier_runs || []];
  touch(answered.map(({ id }) => id));
  runs = [...answered, ...runs.filter(({ id }) => !touched.has(id))].sort(newestFirst);
}

async function post(pressed, ...job) {
  busy.add(pressed);
  problem = "";
  redraw();
  problem = await askForJob(...job);
  plansAt = -Infinity;
  busy.delete(pressed);
  redraw();
}

// A repeat only finishes it.
function startRun(pressed, words, options) {
  const id = randomWord();
  return post(pressed, "start", words, ["v1/runs", { ...options, id, first_try: true }], ["v1/runs/finish", { id }]);
}

async function onPlan({ value }) {
  const { steps, fault, checksum } = plans.find(({ name }) => name === value);
  problem = fault ? `It cannot run: ${fault}` : "";
  redraw();
  const lines = steps.flatMap((step) => ["\n", element("bdi", "detail", `${stepWords(step)}: ${step.units.length} unit${step.units.length === 1 ? "" : "s"}`)]);
  if (!fault && await ask(["Run ", element("bdi", "", value), "?", ...lines], "Run")) {
    await startRun(`Run ${value}`, `Run ${value}`, { plan: value, expect: checksum });
  }
}

export const startTest = (test) => busy.has("Test") || startRun("Test", `Test ${test}`, { test });

async function onRun({ value, dataset: { means } }, tap) {
  const run = runs.find(({ id }) => id === Number(value));
  const isCallOff = means === "Call off";
  if (means === "fold") {
    unfolded[unfolded.has(run.id) ? "delete" : "add"](run.id);
    redraw();
  } else if ((isCallOff && !mayHaveMissed(tap)) || await ask([`${means} `, element("bdi", "", run.name), "?"], means)) {
    await post(`${means} ${value}`, "run", `${means} ${run.name}`, [`v1/runs/${isCallOff ? "call-off" : "finish"}`, { id: value }]);
  }
}

export function startRuns(draw) {
  redraw = draw;
  ["start", "run"].forEach((kind) => onAnswer(kind, take));
  onButton("plan-buttons", onPlan);
  onButton("runs", onRun);
}
