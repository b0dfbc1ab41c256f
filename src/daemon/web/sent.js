// The list of this console's commands: the newest, and older ones that are still open or have gone wrong.

import { ask } from "./ask.js";
import { element, factsOf, show, spanOf, timeOfDay } from "./page.js";
import { addressOf } from "./roster.js";
import { NEWEST_SHOWN, OLDER_SHOWN, allRows, isInFlight, keepRows, refreshRows, tryAgain } from "./rows.js";
import { mayHaveMissed } from "./taps.js";

const UNDER_WAY = ["saving", "queued", "pending"];

let presentPause = null;
let hasDroppedSome = false;

// The gravest pause that a command has waited through. By the time it expires, the node may be recovering.
function graver(known, { pause, cut_off: isCut }) {
  return pause && (isCut || !known || !known.isCut) ? { reason: pause.reason, isCut } : known;
}

// The word for a command, and its tone. One that still lacks a report never looks finished.
function stateOf(command) {
  const has = (state) => command.receipts.some((receipt) => receipt.state === state);
  if (command.state !== "accepted") {
    return [command.state.replace("_", " "), UNDER_WAY.includes(command.state) ? "wait" : "bad"];
  }
  const cases = [
    [command.verdict === "overridden", "overridden", "bad"],
    [command.verdict === "forged", "revoked", "bad"],
    [has("failed"), "failed", "bad"],
    [has("cancelled"), "overtaken", "bad"],
    [has("disputed"), "disputed", "bad"],
    [command.confirmed, "confirmed", "good"],
    [has("unknown"), "no word", "wait"],
    [has("delivered"), "delivered", "plain"],
    [command.if_quiet_since !== null && command.verdict !== "applies", "not judged", "wait"],
    [true, "accepted", "plain"],
  ];
  return cases.find(([holds]) => holds).slice(1);
}

const hasNoFate = ({ command, isLost }) => !command || (isLost && [...UNDER_WAY, "in_doubt"].includes(command.state));

function stateOfRow(row) {
  if (hasNoFate(row)) {
    return isInFlight(row) ? ["sending", "wait"] : [row.command ? "unknown" : "no answer", "bad"];
  }
  const [word, tone] = stateOf(row.command);
  return [word, row.isLost && (tone === "wait" || word === "delivered") ? "bad" : tone];
}

const hasGoneWrong = (row) => stateOfRow(row)[1] === "bad";

function reasonFor({ command, obstacle, isLost }, pause) {
  if (command.state === "expired") {
    return `It could not be sent within ${spanOf(command.expiry_s)}. ${obstacle ? `While it waited: ${obstacle.reason}` : ""}`;
  }
  if (command.state === "accepted" && command.receipts.length === 0) {
    return "It names no unit, so none will confirm it.";
  }
  if (isLost && command.state === "accepted" && !command.confirmed) {
    return "The console has lost its record of it, so no more reports will come.";
  }
  const usual = { queued: "It waits for its turn on the air.", pending: "It waits for a majority of voters." };
  const mayBeLate = command.state === "pending" && command.expiry_s !== null ? " It may be delivered even after its expiry." : "";
  return command.state in usual ? (pause ? pause.reason : usual[command.state]) + mayBeLate : "";
}

// Orders begin with this mark, and are no text.
export const isForTheMesh = (command) => atob(command.payload_base64).startsWith("\xff\x00order\xe7");

// A console that has lost the first try knows only the retry's time.
export const timeOf = ({ command, press }) => timeOfDay(((command?.repeat || press?.isRetried) && press?.time) || command?.time || press?.time);

function factsOfCommand({ command, press }) {
  return [
    timeOf({ command, press }),
    command.repeat && "by an earlier try",
    isForTheMesh(command) && "for the mesh itself",
    ...addressOf(command),
    command.urgent && "urgent",
    command.if_quiet_since !== null && `if quiet since index ${command.if_quiet_since}`,
    command.expiry_s === null ? "no expiry" : `expiry ${spanOf(command.expiry_s)}`,
  ];
}

function factsOfPress({ time, query }) {
  const { targets, subject } = Object.fromEntries(new URLSearchParams(query));
  return [timeOfDay(time), targets && `to ${targets}`, subject && `about ${subject}`];
}

export function retryButton(press) {
  const button = Object.assign(element("button", "again", "Try again, unless it went out"), { value: press.key });
  button.dataset.sends = "";
  return button;
}

function doubtAbout(row) {
  if (isInFlight(row)) {
    return [];
  }
  const cause = row.command ? "The console has lost its record of it" : "The console did not answer";
  const words = `${cause}, so it may or may not have gone out. ${row.refusal ? `The last try was refused: ${row.refusal}` : ""}`;
  return row.press ? [words, retryButton(row.press)] : [words];
}

function drawRow(row) {
  const { command, press } = row;
  const [word, tone] = stateOfRow(row);
  return element("li", "",
    element("div", "payload", command && isForTheMesh(command) ? "" : (command || press).text),
    element("span", `state ${tone}`, word),
    element("div", "facts", ...factsOf(command ? factsOfCommand(row) : factsOfPress(press))),
    element("div", "detail", hasNoFate(row) ? "" : command.summary),
    element("div", "reason", ...(hasNoFate(row) ? doubtAbout(row) : [reasonFor(row, presentPause)])));
}

export function showSent() {
  // A command may expire before the next refresh has seen it wait.
  for (const row of allRows().filter(isInFlight)) {
    row.obstacle = row.obstacle || presentPause;
  }
  const drawn = allRows().map(drawRow);
  if (hasDroppedSome) {
    drawn.push(element("li", "empty", `Only the newest ${OLDER_SHOWN} open commands are shown, and as many that went wrong.`));
  }
  show("commands", ...(drawn.length > 0 ? drawn : [element("li", "empty", "Nothing yet.")]));
  const last = allRows().find((row) => row.press);
  const isUnanswered = last && !last.command && !isInFlight(last);
  show("send-doubt", ...(isUnanswered ? ["No answer to “", element("bdi", "", last.press.text), "”: see its row below."] : []));
}

export async function refreshSent(status) {
  presentPause = status.pause;
  try {
    const open = await refreshRows(hasGoneWrong);
    const wrong = allRows().filter(hasGoneWrong);
    const kept = [...open, ...wrong.slice(0, OLDER_SHOWN)];
    hasDroppedSome = hasDroppedSome || wrong.length > OLDER_SHOWN || open.length === OLDER_SHOWN;
    for (const row of allRows().filter(({ command }) => UNDER_WAY.includes(command?.state))) {
      row.obstacle = graver(row.obstacle, status);
    }
    keepRows((row, place) => place < NEWEST_SHOWN || isInFlight(row) || kept.includes(row));
  } finally {
    showSent();
  }
}

function askToRetry(key) {
  const text = allRows().find(({ press }) => press?.key === key)?.press.text;
  return ask(["Send “", element("bdi", "", text), "” again?"], "Send");
}

export async function onClickInList(tap) {
  const { target } = tap;
  if (target.matches("button.again") && (!mayHaveMissed(tap) || await askToRetry(target.value))) {
    const answer = tryAgain(target.value);
    showSent();
    await answer;
    showSent();
  }
}
