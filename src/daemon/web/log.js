// The newest entries of the log.

import { Refusal, byId, call, element, factsOf, spanOf, timeOfDay } from "./page.js";
import { addressOf, nameOf } from "./roster.js";

const ENTRIES_SHOWN = 200;
const WARNINGS = {
  overridden: "overridden: nobody acts on it",
  repeat: "a retry of an earlier entry: nobody acts on it",
  unknown: "cannot tell if it applies",
  forged: "FORGED: that console did not send it",
};

const cursor = { mesh: null, index: 0, hash: null };

function entryRow(entry, status) {
  const facts = [
    entry.time && `${entry.time_estimated ? "about " : ""}${timeOfDay(entry.time)}`,
    entry.verdict === "order" ? "for the mesh itself" : `from ${nameOf(entry.console)}`,
    ...addressOf(entry, entry.targets),
    entry.repeat_of && `first at index ${entry.repeat_of}`,
    entry.if_quiet_since !== null && `if quiet since index ${entry.if_quiet_since}`,
    entry.expires_after_s !== null && `expiry ${spanOf(entry.expires_after_s)}`,
    status.checks_proofs && entry.proof === "none" && entry.verdict !== "forged" && "unsigned",
  ];
  return element("tr", entry.verdict,
    element("td", "", entry.index),
    element("td", "",
      element("div", "payload", entry.verdict === "order" ? "" : entry.text),
      element("div", "facts", ...factsOf(facts)),
      element("div", "warning", WARNINGS[entry.verdict] || "")));
}

function startAfter(mesh, index) {
  Object.assign(cursor, { mesh, index, hash: null });
  byId("log").replaceChildren();
}

// The entries past the cursor, or null if the node has another history than the one shown.
async function readOn() {
  const query = `mesh=${cursor.mesh}&from=${cursor.index + 1}&limit=${ENTRIES_SHOWN}&stale&record`;
  try {
    return await call(`v1/log?${query}${cursor.hash ? `&after_hash=${cursor.hash}` : ""}`);
  } catch (error) {
    if (cursor.hash && error instanceof Refusal && error.status === 409) {
      return null;
    }
    throw error;
  }
}

// Gives the index and hash of the newest entry that it shows.
export async function extendLog(status) {
  const log = byId("log");
  const oldestWanted = Math.max(status.first_index, status.delivered - ENTRIES_SHOWN + 1);
  const goesOn = cursor.hash && cursor.mesh === status.mesh && cursor.index + 1 >= oldestWanted &&
    cursor.index <= status.delivered;
  let entries = goesOn ? await readOn() : null;
  if (!entries) {
    startAfter(status.mesh, oldestWanted - 1);
    entries = cursor.index < status.delivered ? await readOn() : [];
  }
  for (const entry of entries) {
    log.prepend(entryRow(entry, status));
    Object.assign(cursor, { index: entry.index, hash: entry.hash });
  }
  [...log.children].slice(ENTRIES_SHOWN).forEach((row) => row.remove());
  return { index: cursor.index, hash: cursor.hash };
}
