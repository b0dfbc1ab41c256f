// What has come of a command, as the board tells it to a crew.

import { countOf } from "./buttons.js";
import { element, factsOf } from "./page.js";
import { addressOf, nameOf, nameThen } from "./roster.js";
import { allRows, isInFlight, keepRows } from "./rows.js";
import { isForTheMesh, retryButton, timeOf } from "./sent.js";
import { unitWith } from "./units.js";

const NAMES_SHOWN = 3;
const TONES = { sending: "wait", sent: "wait", done: "good" };
const LEADS = {
  failed: "Failed at", cancelled: "Another command holds at", disputed: "Two units answer as", delivered: "No report yet from", unknown: "No word from",
};

function namesOf(receipts) {
  const names = receipts.slice(0, NAMES_SHOWN).map((receipt) => `${nameThen(receipt)}${receipt.reason ? ` (${receipt.reason})` : ""}`);
  return names.join(", ") + (receipts.length > NAMES_SHOWN ? ` and ${receipts.length - NAMES_SHOWN} more` : "");
}

function receiptsInWords({ receipts, zone, topic, subject, may_still_act: mayStillAct }) {
  const acting = receipts.filter((each) => !each.stands_by);
  const having = (state) => acting.filter((receipt) => receipt.state === state);
  if (topic === "message") {
    return [["Seen by", having("done")], ["Not seen yet by", acting.filter(({ state }) => state !== "done")]]
      .filter(([, some]) => some.length > 0).map(([lead, some]) => `${lead} ${some.map(nameThen).join(", ")}.`).join(" ");
  }
  return [
    acting.length === 0 && subject !== "sector" && "It names no unit that will report.",
    (acting.length > 1 || zone) && `${having("done").length} of ${countOf(acting.map(({ target }) => unitWith(target) || {}))} done.`,
    ...Object.entries(LEADS).map(([state, lead]) => having(state).length > 0 && `${lead} ${namesOf(having(state))}.`),
    mayStillAct && "A unit may still carry it out, if it is its safe action.",
    having("cancelled").length > 0 && "If it is still wanted there, give it again.",
  ].filter(Boolean).join(" ");
}

// The console's word, unless it has none or may no longer say the same, and a sentence to go with it.
export function outcomeOf(row, answers) {
  const { command, isLost } = row;
  const word = command?.outcome;
  if (word === "not sent") {
    return [word, command.state === "expired" ? "It could not go out in time, and will not." : "The console restarted, or got it too late, and will not send it."];
  }
  if (command?.state !== "accepted") {
    return isInFlight(row) || (word === "sending" && !isLost && answers) ? ["sending", ""] : ["unknown", "It may or may not have gone out."];
  }
  if (isLost && word === "sent" && command.receipts.length > 0) {
    return ["unknown", "It was sent, but the console has lost its record of it."];
  }
  return [word, ["overridden", "forged"].includes(command.verdict) ? `No unit acts on it: it is ${command.verdict}.` : receiptsInWords(command)];
}

// A run's head and a console's note command no unit.
export const isHead = (text) => Boolean(text?.startsWith('{"run":'));
const isInner = (command) => isForTheMesh(command) || (command.subject === "run" && (isHead(command.text) || command.text === "which run is the last?"));

export const crewRows = () => allRows().filter(({ command }) => !command || !isInner(command));

// Of the commands that a console words for a job.
export function crewWords(text) {
  const [, action, start] = text?.match(/^\S+ (\S+)(?: \*=(\d+))?: run \d+ step \d+$/) || [];
  const [, step, way, other, reason] = text?.match(/^((?:take|offer|accept|release|seize) \S+)(?: (to|from) (\d+))? after \d+(: .*)?$/s) || [];
  return (action && `${{ "call-off": "call off", run: "test" }[action] || action}${start ? ` after ${start} s` : ""}`)
    || (step && `${step}${way ? ` ${way} ${nameOf(Number(other))}` : ""}${reason || ""}`) || text;
}

const yetToSee = ({ command }) => command.receipts.filter(({ state, stands_by: standsBy }) => !standsBy && ["unknown", "delivered"].includes(state));

// A warning of this console's stands until every crew has seen it, or somebody has dismissed it.
export const isAwaitedWarning = (row) => row.command?.topic === "message" && row.command.subject !== "sector"
  && row.command.state === "accepted" && !row.isLost && !row.seenAs && yetToSee(row).length > 0;

export function unseenHeadline() {
  const names = [...new Set(allRows().filter(isAwaitedWarning).flatMap(yetToSee).map(nameThen))];
  return names.length > 0 && ["wait", "Not seen yet by ", ...factsOf(names)];
}

// No unit's row tells of these, so they stand until somebody has seen them.
export const isUnseenLoss = (row, word) => row.seenAs !== word && !(word in TONES)
  && (word !== "failed" || !row.command.receipts.some(({ state }) => state === "failed"));

const keyOf = ({ command, press }) => String(press?.key ?? command.ticket);

export function markSeen(key) {
  allRows().filter((row) => keyOf(row) === key).forEach((row) => Object.assign(row, { seenAs: outcomeOf(row, true)[0] }));
  keepRows();
}

export function drawOutcome(row, answers) {
  const { command, press } = row;
  const [word, why] = outcomeOf(row, answers);
  const typed = new URLSearchParams(press?.query).get("targets");
  const isOfJob = ["run", "sector"].includes(command?.subject);
  const address = command ? addressOf(isOfJob ? { ...command, subject: null } : command)
    : [typed && `to ${/^\d+$/.test(typed) ? nameOf(Number(typed)) : typed}`];
  const seen = Object.assign(element("button", "seen quiet", "Dismiss"), { value: keyOf(row) });
  seen.dataset.means = word;
  const mayRetry = word === "unknown" && press && (!command || (row.isLost && command.state !== "accepted"));
  return element("li", "",
    element("div", "what", element("bdi", "payload", isOfJob ? crewWords(command.text) : (command || press).text), " ",
      element("span", "facts", ...factsOf([...address, timeOf(row)]))),
    element("span", `state ${word === "sent" && command.receipts.length === 0 ? "plain" : TONES[word] || "bad"}`, word),
    element("div", "detail", why, row.refusal ? ` The last try was refused: ${row.refusal}` : ""),
    element("div", "reason", mayRetry ? retryButton(press) : "", (isUnseenLoss(row, word) || isAwaitedWarning(row)) && answers ? seen : ""));
}
