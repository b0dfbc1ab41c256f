// Other crews' messages. One fills the banner and sounds until somebody at this console presses Seen.

import { Refusal, button, byId, call, element, factsOf, onButton, show, spanOf } from "./page.js";
import { sendNew } from "./rows.js";

const RING_GAP_MS = 1500;
const RING_S = 0.5;
const SEEN_KEPT = 512;

let warnings = []; // the urgent first, and then the newest
let isWhole = true;
let self = null;
let audio = null; // a browser allows none before the first tap
let rungAt = -Infinity;

const seenHere = () => localStorage.getItem("seen-warnings")?.split(",") || [];
const reportSeen = (cursor) => call(`v1/log/${cursor}/done?stale`, { method: "POST" });

async function markSeen(cursor) {
  await reportSeen(cursor);
  localStorage.setItem("seen-warnings", [...seenHere(), `${self} ${cursor}`].slice(-SEEN_KEPT).join());
  await refreshWarnings();
}

// A console that cannot vouch for an empty list refuses it.
async function readWarnings() {
  try {
    const lines = await call("v1/warnings");
    isWhole = lines.every(({ whole }) => whole);
    return lines;
  } catch (error) {
    isWhole = false;
    return error instanceof Refusal ? call("v1/warnings?stale") : Promise.reject(error);
  }
}

// A console that was emptied has forgotten what its crew saw, and this browser tells it again.
export async function refreshWarnings(status) {
  self = status?.node ?? self;
  const lines = await readWarnings();
  const seen = new Set(seenHere());
  warnings = lines.filter(({ cursor }) => !seen.has(`${self} ${cursor}`));
  ring(); // a hidden tab's repeating timers may run only once a minute
  const forgotten = lines.find((line) => !warnings.includes(line));
  if (forgotten && !status?.read_only) {
    await reportSeen(forgotten.cursor);
  }
}

export const warningDoubt = () => !isWhole && ["wait", "Warnings may be missing here"];

export const warningHeadline = () => warnings.length > 0 && ["bad", ...factsOf([warnings[0].text, warnings[0].from, warnings.length > 1 && `and ${warnings.length - 1} more`])];

// `view` is the id of what they head.
export function showWarnings(status, view) {
  if (byId("warnings").parentElement.id !== view) {
    byId(view).prepend(byId("warnings"));
  }
  byId("warnings").hidden = warnings.length === 0;
  byId("warn").hidden = status.read_only;
  show("warning-rows", ...warnings.map(({ cursor, from, text, age_min_s: age }) => element("li", "",
    element("div", "", element("div", "name text", text), ...factsOf([from, age >= 5 && `at least ${spanOf(age)} ago`])),
    status.read_only ? "" : button("quiet", cursor, "", "Seen"))));
}

function ring() {
  if (warnings.length > 0 && audio?.state === "running" && performance.now() - rungAt >= RING_GAP_MS) {
    rungAt = performance.now();
    const tone = new OscillatorNode(audio, { type: "square", frequency: 880 });
    tone.connect(audio.destination);
    tone.start();
    tone.stop(audio.currentTime + RING_S);
    navigator.vibrate?.(RING_S * 1000);
  }
}

export function startWarnings(redraw) {
  document.addEventListener("click", ({ isTrusted }) => isTrusted && (audio = audio || new AudioContext()).resume(), { capture: true });
  setInterval(ring, RING_S * 1000);
  onButton("warning-rows", ({ value }) => markSeen(value).then(() => show("seen-problem"), (error) => show("seen-problem", error.message)).then(redraw));
  byId("warn").addEventListener("submit", async (event) => {
    event.preventDefault();
    const typed = byId("warn-text").value;
    const answer = sendNew(new URLSearchParams({ topic: "message", urgent: true }), typed);
    event.target.reset();
    const refusal = await answer;
    byId("warn-text").value = byId("warn-text").value || (refusal ? typed : "");
    show("warn-problem", refusal ? `Not sent: ${refusal}` : "");
    redraw();
  });
}
