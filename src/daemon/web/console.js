// The console's page. It polls, because a browser allows few open streams to one node across all its tabs.
// Whatever comes from the node enters the page as text, never as markup.

const POLL_MS = 400;
const PATIENCE_MS = 5000;
const COMMANDS_SHOWN = 20;
const ENTRIES_SHOWN = 200;

const byId = (id) => document.getElementById(id);
let cursor = { mesh: null, index: 0 };
let quietSince = 0;
// The retry key of each command that got no answer, so that sending it again makes no second one.
const unanswered = new Map();

class Refusal extends Error {
  constructor(status, answer) {
    super(answer.message);
    this.status = status;
    this.answer = answer;
  }
}

// Gives the answer's lines, parsed.
async function call(path, options = {}) {
  const response = await fetch(path, {
    ...options,
    headers: { Authorization: `Bearer ${sessionStorage.getItem("token")}` },
    signal: AbortSignal.timeout(PATIENCE_MS),
  });
  const lines = (await response.text()).split("\n").filter(Boolean).map((line) => JSON.parse(line));
  if (!response.ok) {
    throw new Refusal(response.status, lines[0]);
  }
  return lines;
}

function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

// Leaves what has not changed alone, so that a selection lasts and a screen reader stays quiet.
function show(id, ...children) {
  const next = byId(id).cloneNode();
  next.append(...children);
  if (!next.isEqualNode(byId(id))) {
    byId(id).replaceChildren(...next.childNodes);
  }
}

function showBanner(tone, summary, facts) {
  byId("banner").className = tone;
  // Its ages tick every second, and a screen reader should speak only when the words change.
  const words = (text) => text.replace(/\d+/g, "");
  byId("summary").setAttribute("aria-live", words(summary) === words(byId("summary").textContent) ? "off" : "polite");
  show("summary", summary);
  show("facts", facts.join(" · "));
}

function showStatus(status) {
  document.title = `Emberline ${status.role} ${status.node}`;
  show("title", document.title);
  show("mesh", `mesh ${status.mesh}`);
  byId("sending").hidden = status.role !== "console";

  const facts = [
    `Delivered through index ${status.delivered}${status.caught_up ? "" : ", which may not be the end"}`,
    `Neighbours heard: ${status.radio.neighbours}`,
  ];
  if (status.view > 0 && status.pause) {
    const spare = status.voters_to_spare;
    facts.push(spare < 0 ? "Too few voters" : `Voters to spare: ${spare}`);
  }
  if (status.entries_missing > 0) {
    facts.push(`${status.entries_missing} entries to refill`);
  }
  const grave = status.cut_off || status.disk_failing || status.halted;
  const mild = status.pause || status.alarms.length > 0 ? "wait" : "good";
  showBanner(grave ? "bad" : mild, status.summary, facts);
  show("alarms", ...status.alarms.map((alarm) => element("li", "", alarm)));
}

// The word for a command, and its tone. One that still lacks a receipt never looks finished.
function stateOf(command) {
  if (command.verdict === "overridden") {
    return ["overridden", "bad"];
  }
  if (command.receipts.some((receipt) => receipt.state === "failed")) {
    return ["failed", "bad"];
  }
  if (command.state === "accepted" && command.receipts.some((receipt) => receipt.state === "cancelled")) {
    return ["partly cancelled", "bad"];
  }
  if (command.receipts.some((receipt) => receipt.state === "disputed")) {
    return ["disputed", "bad"];
  }
  if (command.confirmed) {
    return ["confirmed", "good"];
  }
  if (command.state === "accepted") {
    return ["accepted", command.receipts.length > 0 ? "wait" : "good"];
  }
  const underWay = ["saving", "queued", "pending"].includes(command.state);
  return [command.state.replace("_", " "), underWay ? "wait" : "bad"];
}

function commandRow(command) {
  const [word, tone] = stateOf(command);
  return element("li", "",
    element("span", "payload", command.text),
    element("span", `state ${tone}`, word),
    element("span", "detail", command.summary));
}

function entryRow(entry) {
  const note = { applies: "", overridden: "overridden", unknown: "condition not judged" }[entry.verdict];
  return element("tr", entry.verdict,
    element("td", "", entry.index),
    element("td", "", entry.console),
    element("td", "payload", entry.text),
    element("td", "", entry.targets.join(", ")),
    element("td", "detail", note));
}

async function extendLog(status) {
  const log = byId("log");
  const oldestWanted = Math.max(status.first_index, status.delivered - ENTRIES_SHOWN + 1);
  if (cursor.mesh !== status.mesh || cursor.index + 1 < oldestWanted) {
    cursor = { mesh: status.mesh, index: oldestWanted - 1 };
    log.replaceChildren();
  }
  if (cursor.index < status.delivered) {
    for (const entry of await call(`v1/log?mesh=${cursor.mesh}&from=${cursor.index + 1}&limit=${ENTRIES_SHOWN}&stale`)) {
      log.prepend(entryRow(entry));
      cursor.index = entry.index;
    }
  }
  [...log.children].slice(ENTRIES_SHOWN).forEach((row) => row.remove());
  // The condition is about what the operator had seen on ticking the box.
  if (!byId("quiet").checked) {
    quietSince = cursor.index;
    show("quiet-index", quietSince);
  }
}

function showSignIn(wanted) {
  byId("sign-in").hidden = !wanted;
  byId("console").hidden = wanted;
}

async function refresh() {
  try {
    const [status] = await call("v1/status");
    const commands = (await call(`v1/commands?limit=${COMMANDS_SHOWN}`)).reverse();
    showSignIn(false);
    showStatus(status);
    show("commands", ...(commands.length > 0 ? commands.map(commandRow) : [element("li", "empty", "Nothing yet.")]));
    await extendLog(status);
  } catch (error) {
    if (error.status === 401) {
      sessionStorage.removeItem("token");
      show("sign-in-problem", "That is not this node's token.");
    } else {
      showSignIn(false);
      const summary = error instanceof Refusal ? error.message : "This node does not answer.";
      showBanner("bad", summary, ["What is shown below may be out of date"]);
    }
  }
}

async function poll() {
  if (sessionStorage.getItem("token")) {
    await refresh();
  } else {
    showSignIn(true);
  }
  setTimeout(poll, POLL_MS);
}

// All that makes a command this one and no other. Its expiry is not part of that.
function commandInForm() {
  const query = new URLSearchParams({ urgent: byId("urgent").checked });
  const targets = byId("targets").value.split(/[\s,]+/).filter(Boolean);
  if (targets.length > 0) {
    query.set("targets", [...new Set(targets)].sort().join(","));
  }
  if (byId("quiet").checked) {
    query.set("if_quiet_since", quietSince);
  }
  return { query, text: byId("text").value, name: `${query} ${byId("text").value}` };
}

async function send(event) {
  event.preventDefault();
  const { query, text, name } = commandInForm();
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

// A link may carry the token after its #, which a browser never sends anywhere.
function takeTokenFromLink() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) {
    sessionStorage.setItem("token", token);
    history.replaceState(null, "", location.pathname);
  }
}

byId("send").addEventListener("submit", send);
byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", encodeURIComponent(byId("token").value.trim()));
  byId("sign-in").reset();
});
window.addEventListener("hashchange", takeTokenFromLink);
takeTokenFromLink();
poll();
