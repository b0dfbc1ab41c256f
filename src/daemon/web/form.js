// The form that sends a command.

import { confirmed } from "./ask.js";
import { byId, show, spanOf } from "./page.js";
import { folded, mayBeName } from "./roster.js";
import { sendNew } from "./rows.js";
import { showSent } from "./sent.js";
import { allUnits, membersOf } from "./units.js";

let quietSince = { index: 0, hash: null };

// A condition is about what the operator had seen on ticking its box.
export function showCondition(newestShown) {
  if (!byId("quiet").checked) {
    quietSince = newestShown;
    show("quiet-index", quietSince.index);
  }
  show("quiet-about", byId("subject").value.trim() ? "its subject has" : "its targets have");
}

export function showExpiries(slowdown) {
  const [short, usual, long] = byId("expiry").options;
  if (short.value !== String(5 * slowdown)) {
    Object.assign(short, { value: 5 * slowdown, text: spanOf(5 * slowdown) });
    Object.assign(long, { value: 300 * slowdown, text: spanOf(300 * slowdown) });
    usual.text = `${spanOf(30 * slowdown)}, if still unsent`;
  }
}

// A name may have spaces in it, even between digits, but plain ids need no commas.
function targetsInForm() {
  const typed = byId("targets").value;
  const areIds = (part) => /^[\d\s,]*$/.test(typed) && !mayBeName(part);
  const targets = typed.split(",").flatMap((part) => (areIds(part) ? part.split(/\s/) : part.trim()));
  const asId = (target) => (mayBeName(target) ? target : target.replace(/^node[\s_-]*(\d+)$/i, "$1")); // as nameOf() has it
  return [...new Set(targets.filter(Boolean).map(asId))].sort().join(",");
}

function confirmedFor(text, targets) {
  const words = targets.split(",").map(folded);
  const zoneIn = (word) => word.match(/^zone:-?(.+)/)?.[1];
  const unitCalled = (word) => allUnits().find(({ node, name }) => [String(node), folded(name || "")].includes(word)) || { topics: [], by_topic: [] };
  const units = words.filter(Boolean).flatMap((word) => (zoneIn(word) ? membersOf(zoneIn(word)) : unitCalled(word)));
  return confirmed(text, [...new Set(units)], { zone: words.map(zoneIn).filter(Boolean).join(" and ") });
}

function commandInForm() {
  const isConditional = byId("quiet").checked;
  const options = {
    urgent: String(byId("urgent").checked),
    targets: targetsInForm(),
    subject: byId("subject").value.trim(),
    if_quiet_since: isConditional ? String(quietSince.index) : "",
    if_quiet_hash: isConditional ? quietSince.hash : "",
    expiry_s: byId("expiry").value,
  };
  const query = new URLSearchParams(Object.entries(options).filter(([, value]) => value));
  const typed = JSON.stringify([...byId("send").elements].map((field) => [field.value, field.checked]));
  return { query, text: byId("text").value, typed };
}

export async function send(event) {
  event.preventDefault();
  const { query, text, typed } = commandInForm();
  if (!text) { // as after the first half of a double tap
    return;
  }
  if (!text.trim()) {
    show("send-answer", "Not sent: the command is only spaces.");
    return;
  }
  if (byId("targets").value.trim() && !query.has("targets")) {
    show("send-answer", "Not sent: “To” names no unit.");
    return;
  }
  const shown = await confirmedFor(text, query.get("targets") || "");
  if (!shown) {
    return;
  }
  byId("send-button").disabled = true;
  show("send-answer");
  const answer = sendNew(new URLSearchParams([...query, ...Object.entries(shown)]), text);
  showSent();
  const refusal = await answer;
  if (refusal) {
    show("send-answer", `Not sent: ${refusal}`);
  } else if (commandInForm().typed === typed) {
    byId("send").reset(); // answered or not, it is a row now, and only that row can repeat it
  }
  byId("send-button").disabled = false;
  showSent();
}
