// The page's copy of the table of units. Reading it makes the console ask the field, so it is read only
// while somebody looks.

import { call } from "./page.js";

const GAP_IDLE_MS = 3000;
const REST_PER_WORK = 4; // the node's thread also serves its radio
const PATIENCE_MS = 30000;
const LATE_MS = 15000;

let units = new Map();
let zones = new Map();
let table = null; // when it was asked for, how long that took, and the log's end by then
let labels = ""; // changes with any name or zone in the table
let failure = null;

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

// A receipt may be newer than its answer to the census.
export const lastHeardS = (unit) => ageNow(unit, Math.min(unit.heard_age_s, unit.state_age_s ?? Infinity));

async function read(query) {
  const askedAt = Date.now();
  const rows = await call(`v1/nodes?stale${query}`, {}, PATIENCE_MS);
  return rows.map((unit) => [unit.node, Object.assign(unit, { askedAt })]);
}

async function readTable(status) {
  const at = Date.now();
  units = new Map(await read(""));
  table = { at, took: Date.now() - at, through: status.delivered };
  labels = JSON.stringify(allUnits().map((unit) => [unit.node, unit.name, unit.zones]));
  zones = new Map();
  for (const unit of units.values()) {
    unit.zones.forEach((zone) => (zones.get(zone) || zones.set(zone, []).get(zone)).push(unit.node));
  }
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
  }
}
