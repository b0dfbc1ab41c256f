// The page's copy of the table of units. Reading it makes the console ask the field, so it is read only
// while somebody looks.

import { actionIn, actionsOf, hasPosition, kindsOf, standsBy } from "./kinds.js";
import { call } from "./page.js";

const GAP_IDLE_MS = 3000;
const REST_PER_WORK = 4; // the node's thread also serves its radio
const PATIENCE_MS = 30000;
const LATE_MS = 15000;
const LOOKS_BACK_PER_TURN = 8;
const ENTRIES_LOOKED_BACK = 20;
const LOOK_BACK_GAP_MS = 20000;
const REPORTS = ["done", "failed", "disputed"];

let units = new Map();
let zones = new Map();
let kindsIn = new Map(); // by zone
let table = null; // when it was asked for, how long that took, and the log's end by then
let labels = ""; // changes with any name or zone in the table
let failure = null;
const earlier = new Map(); // by unit: its own last command, where a later one was not for it
const reports = new Map(); // by unit: the last that the table has shown

export const allUnits = () => [...units.values()];
export const unitWith = (node) => units.get(node);
export const allZones = () => zones;
export const membersOf = (zone) => (zones.get(zone) || []).map(unitWith);
export const tableFailure = () => failure;
export const tableLabels = () => labels;
export const tableThrough = () => table?.through;

// The wall's clock, since the other one stops while a phone sleeps.
export const isTableFresh = () =>
  Boolean(table) && !failure && Math.abs(Date.now() - table.at) < LATE_MS + (2 + REST_PER_WORK) * table.took;
export const ageNow = (unit, age) => (age === null ? null : age + Math.max(0, Date.now() - unit.askedAt) / 1000);

// A zone's "stop" names no position, so it must not hide the one that is wanted of a gate, nor a jam.
const passesBy = (unit, text, zone) => standsBy(unit, text, kindsIn.get(zone)) || (hasPosition(unit) && actionIn(text) === "stop");
const isFor = (unit, { verdict, zone, text, receipt }) => !["overridden", "forged", "repeat"].includes(verdict)
  && (!zone || REPORTS.includes(receipt) || !passesBy(unit, text, zone));

// The last command that this unit should obey: null if it has none, and undefined if the page cannot tell.
export function wantedOf(unit) {
  const last = unit.last_command;
  if (!last) {
    return unit.last_command_known ? null : undefined;
  }
  if (isFor(unit, last)) {
    return last;
  }
  const found = earlier.get(unit.node);
  return found?.behind === last.index ? found.command : (actionsOf(unit) ? undefined : null);
}

async function lookBack(unit) {
  const entries = await call(`v1/log?target=${unit.node}&tail=${ENTRIES_LOOKED_BACK}&stale&record`);
  const entry = entries.reverse().find((each) => isFor(unit, each));
  const none = entries.length < ENTRIES_LOOKED_BACK && table.isWhole ? null : undefined;
  const told = [entry?.receipts?.find(({ target }) => target === unit.node), reports.get(unit.node)]
    .find((each) => REPORTS.includes(each?.state) && (!each.index || each.index === entry?.index));
  const command = entry ? { text: entry.text, age_max_s: null, receipt: told?.state, reason: told?.reason } : none;
  earlier.set(unit.node, { behind: unit.last_command.index, command, at: Date.now() });
}

function needsLookBack(unit) {
  const found = earlier.get(unit.node);
  const isSettled = found?.command === null || found?.command?.receipt || Date.now() - found?.at < LOOK_BACK_GAP_MS;
  return unit.last_command && actionsOf(unit) && !isFor(unit, unit.last_command)
    && !(isSettled && found.behind === unit.last_command.index);
}

async function read(query) {
  const askedAt = Date.now();
  const rows = await call(`v1/nodes?stale${query}`, {}, PATIENCE_MS);
  for (const { node, last_command: last } of rows.filter((unit) => REPORTS.includes(unit.last_command?.receipt))) {
    reports.set(node, { index: last.index, state: last.receipt, reason: last.reason });
  }
  return rows.map((unit) => [unit.node, Object.assign(unit, { askedAt })]);
}

async function readTable(status) {
  const at = Date.now();
  units = new Map(await read(""));
  table = { at, took: Date.now() - at, through: status.delivered, isWhole: status.first_index === 1 };
  labels = JSON.stringify(allUnits().map((unit) => [unit.node, unit.name, unit.zones]));
  zones = new Map();
  for (const unit of units.values()) {
    unit.zones.forEach((zone) => (zones.get(zone) || zones.set(zone, []).get(zone)).push(unit.node));
  }
  kindsIn = new Map([...zones.keys()].map((zone) => [zone, kindsOf(membersOf(zone))]));
}

export function forgetEarlierCommands() {
  earlier.clear();
  reports.clear();
}

// A large table takes long, so the unit that is being `watched` is also read by itself.
export async function refreshUnits(status, watched, isBusy) {
  const gap = isBusy || status.delivered !== table?.through ? 0 : GAP_IDLE_MS;
  try {
    if (!isTableFresh() || Date.now() - table.at >= Math.max(gap, (1 + REST_PER_WORK) * table.took)) {
      await readTable(status);
    } else if (units.has(watched)) {
      (await read(`&target=${watched}`)).forEach(([node, unit]) => units.set(node, unit));
    }
    failure = null;
  } catch (error) {
    failure = error;
    return;
  }
  const lookedAt = ({ node }) => earlier.get(node)?.at || 0;
  const hidden = allUnits().filter(needsLookBack).sort((one, other) => lookedAt(one) - lookedAt(other));
  await Promise.allSettled(hidden.slice(0, LOOKS_BACK_PER_TURN).map(lookBack));
}
