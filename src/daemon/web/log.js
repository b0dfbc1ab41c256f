// The newest entries of the log.

import { byId, call, element, factsOf, spanOf, timeOfDay } from "./page.js";
import { addressOf, nameOf } from "./roster.js";

const ENTRIES_SHOWN = 200;
const WARNINGS = {
  overridden: "overridden: nobody acts on it",
  unknown: "cannot tell if it applies",
  forged: "FORGED: that console did not send it",
};

let cursor = { mesh: null, index: 0 };

function entryRow(entry, status) {
  const facts = [
    entry.time && `${entry.time_estimated ? "about " : ""}${timeOfDay(entry.time)}`,
    entry.verdict === "order" ? "an order of the mesh's authority" : `from ${nameOf(entry.console)}`,
    ...addressOf(entry, entry.targets),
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

// Gives the newest index that it shows.
export async function extendLog(status) {
  const log = byId("log");
  const oldestWanted = Math.max(status.first_index, status.delivered - ENTRIES_SHOWN + 1);
  if (cursor.mesh !== status.mesh || cursor.index + 1 < oldestWanted) {
    cursor = { mesh: status.mesh, index: oldestWanted - 1 };
    log.replaceChildren();
  }
  if (cursor.index < status.delivered) {
    const query = `mesh=${cursor.mesh}&from=${cursor.index + 1}&limit=${ENTRIES_SHOWN}&stale&record`;
    for (const entry of await call(`v1/log?${query}`)) {
      log.prepend(entryRow(entry, status));
      cursor.index = entry.index;
    }
  }
  [...log.children].slice(ENTRIES_SHOWN).forEach((row) => row.remove());
  return cursor.index;
}
