// The console's page. It polls, because a browser allows few open streams to one node across all its tabs.

import { send, showCondition } from "./form.js";
import { extendLog } from "./log.js";
import { Refusal, byId, call, element, show } from "./page.js";
import { forgetRoster, loadRoster } from "./roster.js";
import { onClickInList, refreshSent } from "./sent.js";
import { refreshUnits, showUnits } from "./units.js";

const POLL_MS = 400;
const POLL_MAX_MS = 2000;
const REST_PER_WORK = 4; // the node's thread also serves its radio

let failure = null; // of a part of the last refresh

function showBanner(tone, summary, facts) {
  byId("banner").className = tone;
  // Its ages tick every second, and a screen reader should speak only when the words change.
  const words = (text) => text.replace(/\d+/g, "");
  byId("summary").setAttribute("aria-live", words(summary) === words(byId("summary").textContent) ? "off" : "polite");
  show("summary", summary);
  show("facts", facts.join(" · "));
}

function showStatus(status) {
  const alarms = [...status.alarms, ...(failure ? [`Some of this page may be out of date: ${failure.message}`] : [])];
  document.title = `Emberline ${status.role} ${status.node}`;
  show("title", document.title, ...(status.name ? [": ", element("bdi", "", status.name)] : []));
  show("mesh", `mesh ${status.mesh}`);
  byId("sending").hidden = byId("units").hidden = status.role !== "console";
  byId("units-doubt").hidden = !status.pause;
  byId("send").hidden = status.read_only;
  byId("read-only").hidden = !byId("send").hidden;

  // Both counts lag behind a cut, and would contradict it.
  const facts = status.cut_off ? [] : [`Neighbours heard: ${status.radio.neighbours}`];
  if (status.pause) {
    facts.unshift(`Delivered through index ${status.delivered}${status.caught_up ? "" : ", which may not be the end"}`);
  }
  if (status.view > 0 && status.pause && !status.cut_off) {
    const spare = status.voters_to_spare;
    facts.push(spare < 0 ? "Too few voters" : `Voters to spare: ${spare}`);
  }
  if (status.entries_missing > 0) {
    facts.push(`${status.entries_missing} entries to refill`);
  }
  const grave = status.cut_off || status.disk_failing || status.halted;
  const mild = status.pause || status.signing_off || alarms.length > 0 ? "wait" : "good";
  showBanner(grave ? "bad" : mild, status.summary, facts);
  show("alarms", ...alarms.map((alarm) => element("li", "", alarm)));
}

function showSignIn(wanted) {
  byId("sign-in").hidden = !wanted;
  byId("console").hidden = wanted;
}

async function refresh() {
  try {
    const [status] = await call("v1/status");
    // A part that fails must not keep the others from showing the truth.
    const parts = await Promise.allSettled([loadRoster()]);
    showSignIn(false);
    showStatus(status);
    parts.push(...await Promise.allSettled([refreshSent(status), extendLog(status).then(showCondition), refreshUnits()]));
    failure = parts.find((part) => part.reason)?.reason;
    showStatus(status);
    if (failure) {
      forgetRoster();
    }
  } catch (error) {
    forgetRoster(); // the node may come back with another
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
  const began = performance.now();
  if (sessionStorage.getItem("token")) {
    await refresh();
  } else {
    showSignIn(true);
  }
  setTimeout(poll, Math.min(POLL_MAX_MS, Math.max(POLL_MS, REST_PER_WORK * (performance.now() - began))));
}

// A header takes one character for each byte.
function keepToken(token) {
  sessionStorage.setItem("token", String.fromCharCode(...new TextEncoder().encode(token.trim().replace(/\p{Cc}/gu, "?"))));
}

// A link may carry the token after its #, which a browser never sends anywhere.
function takeTokenFromLink() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) {
    keepToken(token);
    history.replaceState(null, "", location.pathname);
  }
}

byId("send").addEventListener("submit", send);
byId("commands").addEventListener("click", onClickInList);
byId("unit-filter").addEventListener("input", showUnits);
byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  keepToken(byId("token").value);
  byId("sign-in").reset();
});
window.addEventListener("hashchange", takeTokenFromLink);
takeTokenFromLink();
poll();
