// The table of units. Reading it makes the console ask the field, so it is read only while somebody looks.

import { byId, call, element, factsOf, show, spanOf } from "./page.js";
import { nameOf } from "./roster.js";

const POLL_MS = 3000;
const ROWS_SHOWN = 100;
const BATTERY_LOW_PERCENT = 20;
const RECEIPT_TONES = { done: "good", delivered: "plain", unknown: "wait", failed: "bad", disputed: "bad" };

let units = [];
let dueAt = 0;

const hasFailed = ({ last_command: last }) => last !== null && RECEIPT_TONES[last.receipt] === "bad";
const isLow = ({ battery }) => battery !== null && battery < BATTERY_LOW_PERCENT;
const troubleOf = (unit) => 4 * (unit.heard === false) + 2 * hasFailed(unit) + isLow(unit);

function heardCell({ heard, heard_age_s: age }) {
  if (heard === null) {
    return [element("span", "facts", "asking…")];
  }
  const since = age === null ? "" : `${spanOf(Math.ceil(age))} ago`;
  return [heard ? "yes" : element("span", "state bad", "silent"), element("div", "facts", since)];
}

function stateCell(unit) {
  const since = unit.battery_age_s > unit.state_age_s ? `, ${spanOf(Math.ceil(unit.battery_age_s))} ago` : "";
  const battery = unit.battery === null ? "" : `battery ${unit.battery}%${since}`;
  const age = unit.state && unit.state_age_s !== null ? `as of ${spanOf(Math.ceil(unit.state_age_s))} ago` : "";
  return [
    element("div", "text", unit.state || ""),
    element("div", "facts", age),
    element("div", isLow(unit) ? "warning" : "facts", battery),
  ];
}

function commandCell({ last_command: last, last_command_known: isKnown }) {
  if (last === null) {
    return [element("span", "facts", isKnown ? "none" : "not known")];
  }
  const receipt = last.receipt === "unknown" ? "no word" : last.receipt;
  return [
    element("div", "payload", last.text),
    ["applies", "unproven"].includes(last.verdict) ? element("span", `state ${RECEIPT_TONES[last.receipt]}`, receipt)
      : element("span", "state bad", last.verdict === "unknown" ? "not judged" : last.verdict),
    element("div", "facts", ...factsOf([last.reason, `index ${last.index}`, `from ${nameOf(last.console)}`])),
  ];
}

function unitRow(unit) {
  const name = [
    element("div", "text", nameOf(unit.node)),
    element("div", "facts", ...factsOf([unit.name && `node ${unit.node}`, ...unit.zones])),
  ];
  return element("tr", "", ...[name, heardCell(unit), stateCell(unit), commandCell(unit)].map((cell) => element("td", "", ...cell)));
}

export function showUnits() {
  const wanted = byId("unit-filter").value.trim().toLowerCase();
  const matches = (unit) => [`node ${unit.node}`, unit.name || "", ...unit.zones.map((zone) => `zone:${zone}`)]
    .some((word) => word.toLowerCase().includes(wanted));
  const found = units.filter(matches).sort((one, other) => troubleOf(other) - troubleOf(one));
  const count = (test, words) => found.some(test) && `${found.filter(test).length} ${words}`;
  show("unit-rows", ...found.slice(0, ROWS_SHOWN).map(unitRow));
  show("unit-counts", ...factsOf([
    `${found.length} of ${units.length} units`,
    count((unit) => unit.heard === false, "silent"),
    count(hasFailed, "failed their last command"),
    count(isLow, "low on battery"),
    found.length > ROWS_SHOWN && `the first ${ROWS_SHOWN} are shown, troubled ones first`,
  ]));
}

export async function refreshUnits() {
  if (byId("units").open && !byId("units").hidden && !document.hidden && performance.now() >= dueAt) {
    dueAt = performance.now() + POLL_MS;
    units = await call("v1/nodes?stale");
    showUnits();
  }
}
