// The newest entries of the log.

import { Refusal, byId, call, element, factsOf, spanOf, timeOfDay } from "./page.js";
import { addressOf, nameIn } from "./roster.js";

const ENTRIES_SHOWN = 200;
const WARNINGS = {
  overridden: "overridden: nobody acts on it",
  repeat: "a retry of an earlier entry: nobody acts on it",
  unproven: "unproven: this node cannot check who sent it",
  unknown: "cannot tell if it applies",
  forged: "FORGED: that console did not send it",
};

const NO_ENTRY = { index: 0, hash: null, cursor: null };
let newest = NO_ENTRY;

function supersededIn(entry) {
  const units = (entry.superseded_at || []).map((node) => nameIn(entry, node)).join(", ");
  return (units && `superseded at ${units} by index ${entry.superseded_by.join(", ")}`) || (entry.may_be_superseded ? "may be superseded" : "");
}

function entryRow(entry) {
  const facts = [
    entry.time && `${entry.time_estimated ? "about " : ""}${timeOfDay(entry.time)}`,
    entry.verdict === "order" ? "for the mesh itself" : `from ${nameIn(entry, entry.console)}`,
    ...addressOf(entry),
    entry.urgent && "urgent",
    entry.repeat_of && `first at index ${entry.repeat_of}`,
    entry.if_quiet_since !== null && `if quiet since index ${entry.if_quiet_since}`,
    entry.expires_after_s !== null && `expiry ${spanOf(entry.expires_after_s)}`,
    entry.proof === "none" && entry.verdict !== "forged" && "unsigned",
  ];
  return element("tr", entry.verdict,
    element("td", "", entry.index),
    element("td", "",
      element("div", "payload", entry.verdict === "order" ? "" : entry.text),
      element("div", "facts", ...factsOf(facts)),
      element("div", "warning", WARNINGS[entry.verdict] || supersededIn(entry))));
}

const read = (start) => call(`v1/log?${start}&limit=${ENTRIES_SHOWN}&stale&record`);

// The entries past those shown, or null if the node has another history or mesh.
async function readOn() {
  try {
    return await read(`after=${newest.cursor}`);
  } catch (error) {
    if (error instanceof Refusal && error.status === 409) {
      return null;
    }
    throw error;
  }
}

function clearLog() {
  newest = NO_ENTRY;
  byId("log").replaceChildren();
}

// Gives the index and hash of the newest entry that it shows.
export async function extendLog(status) {
  const log = byId("log");
  const oldestWanted = Math.max(status.first_index, status.delivered - ENTRIES_SHOWN + 1);
  const goesOn = newest.cursor && newest.index + 1 >= oldestWanted && newest.index <= status.delivered;
  let entries = goesOn ? await readOn() : null;
  if (!entries) {
    clearLog();
    entries = oldestWanted <= status.delivered ? await read(`tail=${ENTRIES_SHOWN}`) : [];
  }
  for (const entry of entries) {
    log.prepend(entryRow(entry));
    newest = entry;
  }
  [...log.children].slice(ENTRIES_SHOWN).forEach((row) => row.remove());
  return newest.cursor ? newest : { index: oldestWanted - 1, hash: null };
}
