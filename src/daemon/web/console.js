// The console's page. It polls, because a browser allows few open streams to one node across all its tabs.

import { showBanner, showSilence, showStanding } from "./banner.js";
import { chosenNode, showBoard, startBoard } from "./board.js";
import { conditionOf } from "./condition.js";
import { markEventsSeen, refreshEvents, showEvents } from "./events.js";
import { send, showCondition, showExpiries } from "./form.js";
import { paceJobs, startJobs } from "./jobs.js";
import { refreshLinks } from "./links.js";
import { extendLog } from "./log.js";
import { Refusal, byId, call, element, show } from "./page.js";
import { crewRows, outcomeOf } from "./recent.js";
import { forgetRoster, loadRoster } from "./roster.js";
import { refreshRuns, showRuns, startRuns } from "./runs.js";
import { refreshSectors, showSectors, startSectors } from "./sectors.js";
import { onClickInList, refreshSent } from "./sent.js";
import { watchTaps } from "./taps.js";
import { allUnits, isTableFresh, refreshUnits, tableFailure, tableLabels } from "./units.js";
import { refreshWarnings, showWarnings, startWarnings, warningHeadline } from "./warnings.js";

const POLL_MS = 400;
const FIRST_POLL_MS = 100;
const POLL_MAX_MS = 2000;
const UNITS_POLL_MS = 700;
const DRAW_MS = 1000;
const REST_PER_DRAW = 20;
const STATUS_LIFE_MS = 12000;
const REST_PER_WORK = 4; // the node's thread also serves its radio

let status = null;
let statusAt = 0;
let newest = null; // a status whose roster may still be on its way
let silence = null; // why there is no newer status
let restsUntil = 0;
let failure = null; // of a part of the last refresh

const isSignedIn = () => Boolean(sessionStorage.getItem("token"));
const isConsole = () => status?.role === "console";
const isOnBoard = () => isConsole() && !new URLSearchParams(location.hash.slice(1)).has("details");

function showStatus() {
  const trouble = failure || tableFailure();
  const alarms = [...status.alarms, ...(trouble ? [`Some of this page may be out of date: ${trouble.message}`] : [])];
  document.title = `Emberline ${status.role} ${status.node}`;
  show("title", document.title, ...(status.name ? [": ", element("bdi", "", status.name)] : []));
  show("mesh", `mesh ${status.mesh}`);
  byId("sending").hidden = !isConsole();
  byId("send").hidden = status.read_only;
  byId("read-only").hidden = !byId("send").hidden;

  // These lag behind a cut, and would contradict it.
  const facts = status.cut_off ? [] : [`Neighbours heard: ${status.radio.neighbours}`];
  if (status.pause) {
    facts.unshift(`Delivered through index ${status.delivered}${status.caught_up ? "" : ", which may not be the end"}`);
  }
  if (status.view > 0 && status.pause && !status.cut_off) {
    const spare = status.voters_to_spare;
    facts.push(spare < 0 ? "Too few voters" : `Voters to spare: ${spare}`);
  }
  if (status.view > 0) {
    facts.push(`View ${status.view}`);
  }
  if (status.entries_missing > 0) {
    facts.push(`${status.entries_missing} entries to refill`);
  }
  show("summary", silence || status.summary);
  show("facts", silence ? "What is shown below may be out of date" : facts.join(" · "));
  show("alarms", ...alarms.map((alarm) => element("li", "", alarm)));
}

function drawAll() {
  const isOpen = isSignedIn() && Boolean(status);
  byId("sign-in").hidden = isSignedIn();
  byId("board").hidden = !isOpen || !isOnBoard();
  byId("details").hidden = !isOpen || isOnBoard();
  Object.assign(byId("other-view"), { hidden: !isOpen || !isConsole(), hash: isOnBoard() ? "details" : "board" });
  byId("show-crews").hidden = byId("board").hidden;
  show("other-view", isOnBoard() ? "Details" : "Board");
  if (!isOpen) {
    showBanner([isSignedIn() && silence ? ["bad", silence] : ["plain", "Emberline"]]);
    return;
  }
  const answers = !silence && Math.abs(Date.now() - statusAt) < STATUS_LIFE_MS; // a phone may have slept
  const isCurrent = answers && !status.pause && isTableFresh();
  const items = allUnits().map((unit) => ({ unit, condition: conditionOf(unit, isCurrent) }));
  showStatus();
  if (answers) {
    showStanding(status, items, failure);
  } else {
    showSilence(silence ? ["bad", silence] : ["plain", "Checking…"]);
  }
  showWarnings(status, isOnBoard() ? "side" : "details");
  if (isOnBoard()) {
    const pause = status.pause ? "This console is out of touch. Units may have moved since they reported, and sound ones may show as silent." : "";
    showEvents();
    showRuns(status);
    showSectors(status, answers && !status.pause);
    showBoard(items, status, answers, silence ? "Units may have moved since they reported." : pause);
  }
}

// What is left on the screen after a fault must not pass for the present.
function draw() {
  try {
    drawAll();
  } catch (error) {
    showBanner([["bad", "This page has a fault, and may be out of date"], warningHeadline()], error.message);
    reportError(error);
  }
}

// A large field takes long to draw, and a phone's battery must last. Only a tap draws at once.
function drawIfRested() {
  const began = performance.now();
  if (began >= restsUntil) {
    draw();
    restsUntil = began + Math.min(DRAW_MS, REST_PER_DRAW * (performance.now() - began));
  }
}

function takeStatus(next, askedAt) {
  showExpiries(next.radio.slowdown);
  paceJobs(next);
  if (status?.signing_off && !next.signing_off) {
    ["send-answer", "chosen-problem"].forEach((id) => show(id));
  }
  [status, statusAt, silence] = [next, askedAt, null];
}

async function refresh() {
  try {
    const askedAt = Date.now();
    const [next] = await call("v1/status");
    newest = next;
    // A part that fails must not keep the others from showing the truth.
    const parts = await Promise.allSettled([loadRoster(`${next.roster_revision} ${next.orders?.count} ${tableLabels()}`)]);
    takeStatus(next, askedAt);
    drawIfRested();
    parts.push(...await Promise.allSettled([refreshSent(status), refreshEvents(status), ...(isConsole() ? [refreshWarnings(status), refreshSectors(status)] : []),
      isOnBoard() ? refreshRuns() : extendLog(status).then(showCondition)]));
    failure = parts.find((part) => part.reason)?.reason;
    if (failure) {
      forgetRoster();
    }
  } catch (error) {
    forgetRoster(); // the node may come back with another
    if (error.status === 401) {
      sessionStorage.removeItem("token");
      show("sign-in-problem", "That is not this node's token.");
    } else {
      silence = error instanceof Refusal ? error.message : "This node does not answer.";
    }
  }
}

async function refreshField() {
  if (newest?.role === "console" && !document.hidden) {
    const isAwaited = (row) => Date.now() - new Date(row.command?.time) < 60000 && outcomeOf(row, true)[0] === "sent";
    await refreshUnits(newest, chosenNode(), crewRows().some(isAwaited));
    drawIfRested();
    await Promise.allSettled([refreshLinks(isOnBoard() && !status.read_only)]); // they show their age
  }
}

async function repeat(work, gapMs) {
  const began = performance.now();
  try {
    if (isSignedIn()) {
      await work();
    }
    drawIfRested();
  } finally {
    setTimeout(repeat, Math.min(POLL_MAX_MS, Math.max(newest ? gapMs : FIRST_POLL_MS, REST_PER_WORK * (performance.now() - began))), work, gapMs);
  }
}

// A header takes one character for each byte.
function keepToken(token) {
  sessionStorage.setItem("token", String.fromCharCode(...new TextEncoder().encode(token.trim().replace(/\p{Cc}/gu, "?"))));
}

// A link may carry the token after its #, which a browser never sends anywhere.
function takeTokenFromLink() {
  const options = new URLSearchParams(location.hash.slice(1));
  if (options.get("token")) {
    keepToken(options.get("token"));
    history.replaceState(null, "", location.pathname + (options.has("details") ? "#details" : ""));
  }
  draw();
}

byId("send").addEventListener("submit", send);
byId("commands").addEventListener("click", onClickInList);
byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  keepToken(byId("token").value);
  byId("sign-in").reset();
});
byId("events-seen").addEventListener("click", (tap) => {
  markEventsSeen(tap);
  draw();
});
byId("show-crews").addEventListener("click", () => {
  byId("crews").toggleAttribute("hidden");
  byId("side").scrollTo(0, 0);
});
watchTaps();
startBoard(draw);
startJobs(draw);
startRuns(draw);
startWarnings(draw);
startSectors(draw);
window.addEventListener("hashchange", takeTokenFromLink);
document.addEventListener("visibilitychange", draw);
setInterval(drawIfRested, DRAW_MS); // ages go on while both loops wait
takeTokenFromLink();
repeat(refresh, POLL_MS);
repeat(refreshField, UNITS_POLL_MS);
