// What has come of a command, in the five words that a crew needs, or "unknown".

import { actionIn, countOf, hasPosition } from "./kinds.js";
import { element, factsOf } from "./page.js";
import { addressOf, nameOf, nameThen } from "./roster.js";
import { allRows, isInFlight, keepRows } from "./rows.js";
import { UNDER_WAY, isForTheMesh, retryButton, timeOf } from "./sent.js";
import { unitWith, wantedOf } from "./units.js";

const NAMES_SHOWN = 3;
const TONES = { sending: "wait", sent: "wait", done: "good", failed: "bad", "not sent": "bad", unknown: "bad" };
const NOT_SENT = {
  expired: "It could not go out in time, and will not.",
  cancelled: "An urgent command called it off.",
  unsent: "The console restarted, or got it too late, and will not send it.",
};

function namesOf(receipts) {
  const names = receipts.slice(0, NAMES_SHOWN).map((receipt) => `${nameThen(receipt)}${receipt.reason ? ` (${receipt.reason})` : ""}`);
  return names.join(", ") + (receipts.length > NAMES_SHOWN ? ` and ${receipts.length - NAMES_SHOWN} more` : "");
}

const mayHaveHorn = (unit) => actionIn(wantedOf(unit)?.text || "") === "sound" || allRows().some(({ command }) => command
  && actionIn(command.text) === "sound" && command.receipts.some(({ target, state }) => target === unit.node && state === "done"));

function outcomeOfAccepted({ command, isLost }) {
  const unitOf = ({ target }) => unitWith(target) || { kind: "?" };
  const awaited = command.receipts.filter((each) => !each.stands_by);
  // A zone's "stop" is for its sirens, and for any gate that reports on it, has sounded, or may not have it.
  const takers = awaited.filter((each) => !command.zone || actionIn(command.text) !== "stop"
    || !hasPosition(unitOf(each)) || each.state !== "delivered" || mayHaveHorn(unitOf(each)));
  const acting = takers.some((each) => !hasPosition(unitOf(each))) ? takers : awaited;
  const having = (state) => acting.filter((receipt) => receipt.state === state);
  const words = [
    acting.length > 1 || command.zone ? `${having("done").length} of ${countOf(acting.map(unitOf))} done.` : "",
    ...[["failed", "Failed at"], ["cancelled", "Called off at"], ["disputed", "Two units answer as"],
      ["delivered", "No report yet from"], ["unknown", "No word from"]]
      .map(([state, lead]) => having(state).length > 0 && `${lead} ${namesOf(having(state))}.`),
  ].filter(Boolean).join(" ");
  const isDone = acting.length > 0 && having("done").length === acting.length;
  const cases = [
    [["overridden", "forged"].includes(command.verdict), "failed", `No unit acts on it: it is ${command.verdict}.`],
    [having("failed").length + having("cancelled").length > 0, "failed", words],
    [having("disputed").length > 0, "unknown", words],
    [command.confirmed || isDone, "done", words],
    [acting.length === 0, "sent", "It names no unit that will report."],
    [isLost, "unknown", "It was sent, but the console has lost its record of it."],
    [true, "sent", words],
  ];
  return cases.find(([holds]) => holds).slice(1);
}

// The word, and a sentence to go with it.
export function outcomeOf(row, answers) {
  const state = row.command?.state;
  if (state === "accepted") {
    return outcomeOfAccepted(row);
  }
  if (state in NOT_SENT) {
    return ["not sent", NOT_SENT[state]];
  }
  return isInFlight(row) || (UNDER_WAY.includes(state) && !row.isLost && answers)
    ? ["sending", ""] : ["unknown", "It may or may not have gone out."];
}

export const crewRows = () => allRows().filter(({ command }) => !command || !isForTheMesh(command));

// No unit's row tells of these, so they stand until somebody has seen them.
export const isUnseenLoss = (row, word) => row.seenAs !== word && (["not sent", "unknown"].includes(word)
  || (word === "failed" && !row.command.receipts.some(({ state }) => state === "failed")));

const keyOf = ({ command, press }) => String(press?.key ?? command.ticket);

export function markSeen(key) {
  allRows().filter((row) => keyOf(row) === key).forEach((row) => Object.assign(row, { seenAs: outcomeOf(row, true)[0] }));
  keepRows();
}

export function drawOutcome(row, answers) {
  const { command, press } = row;
  const [word, why] = outcomeOf(row, answers);
  const typed = new URLSearchParams(press?.query).get("targets");
  const address = command ? addressOf(command)
    : [typed && `to ${/^\d+$/.test(typed) ? nameOf(Number(typed)) : typed}`];
  const seen = Object.assign(element("button", "seen quiet", "Dismiss"), { value: keyOf(row) });
  const mayRetry = word === "unknown" && press && (!command || (row.isLost && command.state !== "accepted"));
  return element("li", "",
    element("div", "what", element("bdi", "payload", (command || press).text), " ",
      element("span", "facts", ...factsOf([...address, timeOf(row)]))),
    element("span", `state ${word === "sent" && command.receipts.length === 0 ? "plain" : TONES[word]}`, word),
    element("div", "detail", why, row.refusal ? ` The last try was refused: ${row.refusal}` : ""),
    element("div", "reason", mayRetry ? retryButton(press) : "", isUnseenLoss(row, word) && answers ? seen : ""));
}
