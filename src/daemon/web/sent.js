// This console's commands: the newest, and older ones that are still open or were seen to go wrong.

import { Refusal, call, element, factsOf, show, spanOf, timeOfDay } from "./page.js";
import { addressOf } from "./roster.js";

const NEWEST_SHOWN = 20;
const OPEN_SHOWN = 100;
const FAILURES_SHOWN = 100;
const FAILURES_PER_TURN = 5;
const UNDER_WAY = ["saving", "queued", "pending"];

// The gravest pause that each listed command has waited through. By the time it expires, the node may be
// recovering.
let obstacles = new Map();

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
    [has("cancelled"), "partly cancelled", "bad"],
    [has("disputed"), "disputed", "bad"],
    [command.confirmed, "confirmed", "good"],
    [has("unknown"), "no word", "wait"],
    [has("delivered"), "delivered", "plain"],
    [command.if_quiet_since !== null && command.verdict !== "applies", "not judged", "wait"],
    [true, "accepted", "plain"],
  ];
  return cases.find(([holds]) => holds).slice(1);
}

function reasonFor(command, pause) {
  const obstacle = obstacles.get(command.ticket);
  if (command.state === "expired") {
    return `It could not be sent within ${spanOf(command.expiry_s)}. ${obstacle ? `While it waited: ${obstacle.reason}` : ""}`;
  }
  if (command.state === "accepted" && command.receipts.length === 0) {
    return "It names no unit, so none will confirm it.";
  }
  const usual = { queued: "It waits for its turn on the air.", pending: "It waits for a majority of voters." };
  const mayBeLate = command.state === "pending" && command.expiry_s !== null ? " It may be delivered even after its expiry." : "";
  return command.state in usual ? (pause ? pause.reason : usual[command.state]) + mayBeLate : "";
}

// Orders and lists of cancelled keys begin with this mark, and are no text.
const isForTheMesh = (command) => atob(command.payload_base64).startsWith("\xff\x00order\xe7");

function commandRow(command, pause) {
  const [word, tone] = stateOf(command);
  const facts = [
    timeOfDay(command.time),
    isForTheMesh(command) && "for the mesh itself",
    ...addressOf(command, command.receipts.map((receipt) => receipt.target)),
    command.urgent && "urgent",
    command.if_quiet_since !== null && `if quiet since index ${command.if_quiet_since}`,
    command.expiry_s === null ? "no expiry" : `expiry ${spanOf(command.expiry_s)}`,
  ];
  return element("li", "",
    element("div", "payload", isForTheMesh(command) ? "" : command.text),
    element("span", `state ${tone}`, word),
    element("div", "facts", ...factsOf(facts)),
    element("div", "detail", command.summary),
    element("div", "reason", reasonFor(command, pause)));
}

let listed = [];

const hasGoneWrong = (command) => stateOf(command)[1] === "bad";

// Its present state, in a list that is empty once the console has forgotten it.
async function lookAgain(command) {
  try {
    return await call(`v1/commands/${command.ticket}`);
  } catch (error) {
    if (error instanceof Refusal && error.status === 404) {
      return [];
    }
    throw error;
  }
}

let turn = 0;

// Of the commands that were listed and no longer would be, those that have gone wrong. Their row may be the
// operator's only answer. Reports may still come for them, so they are looked at in turn.
async function failuresLeaving(current) {
  const leaving = listed.filter(({ ticket }) => !current.some((command) => command.ticket === ticket));
  const failures = [];
  turn = turn + FAILURES_PER_TURN < leaving.length ? turn + FAILURES_PER_TURN : 0;
  for (const [place, known] of leaving.entries()) {
    const isDue = hasGoneWrong(known) ? place >= turn && place < turn + FAILURES_PER_TURN : !known.confirmed;
    const [present = known] = isDue ? await lookAgain(known) : [];
    failures.push(present);
  }
  return failures.filter(hasGoneWrong).slice(0, FAILURES_SHOWN);
}

// The command with that key, if it is older than `newest`. It may have passed through while the page was away.
async function findOlder(key, newest) {
  const hasKey = (command) => command.retry_key === key;
  if (listed.some(hasKey)) {
    return lookAgain(listed.find(hasKey));
  }
  const hasMissedSome = newest.length === NEWEST_SHOWN && !listed.some(({ ticket }) => ticket === newest[0].ticket);
  return hasMissedSome ? call(`v1/commands?retry_key=${encodeURIComponent(key)}`) : [];
}

// Gives the commands that it lists. The one with `unansweredKey` is among them, if the console has it.
export async function showSent(status, unansweredKey) {
  const open = await call(`v1/commands?open&limit=${OPEN_SHOWN}`);
  const newest = await call(`v1/commands?limit=${NEWEST_SHOWN}`);
  const older = open.filter((command) => !newest.some(({ ticket }) => ticket === command.ticket));
  const current = [...older, ...newest].reverse();
  if (unansweredKey && !current.some((command) => command.retry_key === unansweredKey)) {
    current.push(...await findOlder(unansweredKey, newest));
  }
  const commands = listed = [...current, ...await failuresLeaving(current)];
  obstacles = new Map(commands.map(({ ticket, state }) => [ticket, UNDER_WAY.includes(state) ? graver(obstacles.get(ticket), status) : obstacles.get(ticket)]));
  const rows = commands.map((command) => commandRow(command, status.pause));
  if (open.length === OPEN_SHOWN) {
    rows.push(element("li", "empty", `Only the newest ${OPEN_SHOWN} open commands are shown.`));
  }
  show("commands", ...(rows.length > 0 ? rows : [element("li", "empty", "Nothing yet.")]));
  return commands;
}
