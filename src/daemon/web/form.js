// The form that sends a command.

import { Refusal, byId, call, element, show } from "./page.js";
import { mayBeName } from "./roster.js";

let quietSince = { index: 0, hash: null };
let isSending = false;

// The last command, with its retry key, for as long as it has had no answer. It outlasts a reload. Any other
// command ends it: after an "open", the same "close" is a new one.
const unanswered = () => JSON.parse(sessionStorage.getItem("unanswered"));
const setUnanswered = (command) => sessionStorage.setItem("unanswered", JSON.stringify(command));

export const unansweredKey = () => unanswered() && unanswered().key;

function takeAnswer(name) {
  setUnanswered(null);
  if (commandInForm().name === name) {
    byId("send").reset();
  }
}

// `listed` are commands that the console has. Once the log has gone on past this one, as with an "open" from
// elsewhere, its place in that list is its answer.
export function showUnanswered(listed = [], delivered = 0) {
  const doubt = unanswered();
  const found = doubt && listed.find((command) => command.retry_key === doubt.key);
  if (!isSending && found && found.index && found.index < delivered) {
    takeAnswer(doubt.name);
  }
  if (!unanswered() || isSending) {
    show("send-doubt");
    return;
  }
  const news = found
    ? "but the console has it: see below." : "so it may or may not be queued. It is safe to send it again, unchanged and before any other.";
  show("send-doubt", "No answer to “", element("bdi", "", doubt.text), "”, ", news);
}

// A condition is about what the operator had seen on ticking its box.
export function showCondition(newestShown) {
  if (!byId("quiet").checked) {
    quietSince = newestShown;
    show("quiet-index", quietSince.index);
  }
  show("quiet-about", byId("subject").value.trim() ? "its subject has" : "its targets have");
}

// A name may have spaces in it, even between digits, but plain ids need no commas.
function targetsInForm() {
  const typed = byId("targets").value;
  const areIds = (part) => /^[\d\s,]*$/.test(typed) && !mayBeName(part);
  const targets = typed.split(",").flatMap((part) => (areIds(part) ? part.split(/\s/) : part.trim()));
  return [...new Set(targets.filter(Boolean))].sort().join(",");
}

// All that makes a command this one and no other. Its expiry is not part of that.
function commandInForm() {
  const options = {
    urgent: String(byId("urgent").checked),
    targets: targetsInForm(),
    subject: byId("subject").value.trim(),
    if_quiet_since: byId("quiet").checked ? String(quietSince.index) : "",
    if_quiet_hash: byId("quiet").checked ? quietSince.hash : "",
  };
  const query = new URLSearchParams(Object.entries(options).filter(([, value]) => value));
  return { query, text: byId("text").value, name: `${query} ${byId("text").value}` };
}

export async function send(event) {
  event.preventDefault();
  const { query, text, name } = commandInForm();
  if (!text.trim()) {
    show("send-answer", "Not sent: the command is only spaces.");
    return;
  }
  if (byId("targets").value.trim() && !query.has("targets")) {
    show("send-answer", "Not sent: “To” names no unit.");
    return;
  }
  const earlier = unanswered();
  const firstTry = !earlier || earlier.name !== name;
  const key = firstTry ? `page-${crypto.getRandomValues(new Uint32Array(3)).join("-")}` : earlier.key;
  setUnanswered({ name, text, key });
  query.set("wait", "queued");
  query.set("retry_key", key);
  query.set("first_try", firstTry);
  if (byId("expiry").value) {
    query.set("expiry_s", byId("expiry").value);
  }
  byId("send-button").disabled = isSending = true;
  show("send-answer");
  showUnanswered();
  try {
    await call(`v1/commands?${query}`, { method: "POST", body: text });
    takeAnswer(name);
    if (!firstTry) {
      show("send-answer", "Taken as a repeat of the try that got no answer, so it goes out only once. To send another, type it again.");
    }
  } catch (error) {
    if (error instanceof Refusal) {
      // A refusal says nothing of an earlier try that got no answer, so its key stays.
      if (error.answer.ticket) {
        setUnanswered(null);
      } else if (firstTry) {
        setUnanswered(earlier);
      }
      show("send-answer", `${error.answer.ticket ? "Sent before" : "Not sent"}: ${error.message}`);
    }
  }
  byId("send-button").disabled = isSending = false;
  showUnanswered();
}
