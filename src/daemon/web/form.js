// The form that sends a command.

import { Refusal, byId, call, show } from "./page.js";

let quietSince = 0;
// The retry key of each command that got no answer, so that sending it again makes no second one.
const unanswered = new Map();

// A condition is about what the operator had seen on ticking its box.
export function showCondition(newestShown) {
  if (!byId("quiet").checked) {
    quietSince = newestShown;
    show("quiet-index", quietSince);
  }
  show("quiet-about", byId("subject").value.trim() ? "its subject has" : "its targets have");
}

// A name may have spaces in it, but plain ids need no commas.
function targetsInForm() {
  const typed = byId("targets").value;
  const targets = typed.split(/^[\d\s,]*$/.test(typed) ? /[\s,]/ : ",").map((target) => target.trim());
  return [...new Set(targets.filter(Boolean))].sort().join(",");
}

// All that makes a command this one and no other. Its expiry is not part of that.
function commandInForm() {
  const options = {
    urgent: String(byId("urgent").checked),
    targets: targetsInForm(),
    subject: byId("subject").value.trim(),
    if_quiet_since: byId("quiet").checked ? String(quietSince) : "",
  };
  const query = new URLSearchParams(Object.entries(options).filter(([, value]) => value));
  return { query, text: byId("text").value, name: `${query} ${byId("text").value}` };
}

export async function send(event) {
  event.preventDefault();
  const { query, text, name } = commandInForm();
  if (!text.trim()) {
    show("send-problem", "Not sent: the command is only spaces.");
    return;
  }
  const firstTry = !unanswered.has(name);
  if (firstTry) {
    unanswered.set(name, `page-${crypto.getRandomValues(new Uint32Array(3)).join("-")}`);
  }
  query.set("wait", "queued");
  query.set("retry_key", unanswered.get(name));
  query.set("first_try", firstTry);
  if (byId("expiry").value) {
    query.set("expiry_s", byId("expiry").value);
  }
  byId("send-button").disabled = true;
  show("send-problem");
  try {
    await call(`v1/commands?${query}`, { method: "POST", body: text });
    unanswered.delete(name);
    if (commandInForm().name === name) {
      byId("send").reset();
    }
  } catch (error) {
    if (error instanceof Refusal) {
      // A refusal says nothing of an earlier try that got no answer, so its key stays.
      if (error.answer.ticket || firstTry) {
        unanswered.delete(name);
      }
      show("send-problem", `${error.answer.ticket ? "Sent before" : "Not sent"}: ${error.message}`);
    } else {
      show("send-problem", "No answer, so it may or may not be queued. Sending it again unchanged is safe.");
    }
  }
  byId("send-button").disabled = false;
}
