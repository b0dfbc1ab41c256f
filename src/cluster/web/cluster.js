import { FieldMap, LAG_COLOURS, drawNode } from "./map.js";

const POLL_MS = 100; // a command crosses the mesh in about a second, so this shows its wave
const RATE_SPAN_S = 2;

const element = (id) => document.getElementById(id);
// Read each time, since opening a link that differs only after its # loads nothing.
const token = () => encodeURIComponent(new URLSearchParams(location.hash.slice(1)).get("token"));
let nodes = [];
const recent = []; // the states of the last RATE_SPAN_S, oldest first
const underWay = new Set(); // the commands that await an answer
let newestSent = null;

async function call(method, path, body) {
  const response = await fetch(path, { method, body, headers: { Authorization: `Bearer ${token()}` } });
  const answer = await response.json();
  if (response.status === 401) {
    throw new Error("Open the whole link that `emberline cluster up` printed: it holds the token.");
  }
  if (!response.ok) {
    throw new Error(answer.message);
  }
  return answer;
}

function strike(action, struck) {
  call("POST", `/v1/${action}`, struck.map((node) => node.id).join(",")).catch((error) => {
    element("outcome").textContent = error.message;
  });
}

const toggle = (node) => strike(node.up ? "kill" : "boot", [node]);

function describe(node, byTouch) {
  element("tip").hidden = !node;
  if (node) {
    const roles = ["console", "voter", "forwarder"].filter((role) => node[role]);
    element("tip-words").textContent = `${[`Node ${node.id}`, ...roles].join(", ")}: ${node.up ? node.summary : "down"}`;
    element("toggle").hidden = !byTouch;
    element("toggle").textContent = node.up ? "Kill" : "Boot";
  }
}

const map = new FieldMap(element("map"), {
  onPoint: describe,
  onClick: toggle,
  onLoop: (inside) => strike("partition", inside),
});

function showRates(state, nodesUp) {
  recent.push(state);
  while (recent.length > 1 && state.t_s - recent[1].t_s >= RATE_SPAN_S || recent.length > 10 * RATE_SPAN_S * 1000 / POLL_MS) {
    recent.shift();
  }
  // A restarted medium counts from zero again.
  const rate = (key) => Math.max(0, (state[key] - recent[0][key]) / (state.t_s - recent[0].t_s) / nodesUp || 0);
  element("frames").textContent = rate("frames").toFixed(1);
  element("load").textContent = `${Math.round(100 * rate("heard_s"))}%`;
  element("load-meter").value = Math.min(1, rate("heard_s"));
}

// The reason, unlike a summary, has no ages in it, so a screen reader says it once.
function showStop(consoles) {
  const stopped = consoles.every((node) => node.pause);
  const teller = consoles.find((node) => !node.partitioned) || consoles[0];
  const words = stopped ? `No console is delivering. ${teller ? `Console ${teller.id}: ${teller.pause}` : "All are down."}` : "";
  if (element("stopped").textContent !== words) {
    element("stopped").textContent = words;
  }
}

function show(state) {
  if (nodes.length === 0) {
    element("console").append(...state.nodes.filter((node) => node.console).map((node) => new Option(`from ${node.id}`, node.id)));
  }
  nodes = state.nodes;
  const up = nodes.filter((node) => node.up);
  const newest = Math.max(...nodes.map((node) => node.index));
  const lags = up.map((node) => newest - node.index).sort((one, other) => one - other);
  element("clock").textContent = `t = ${state.t_s.toFixed(1)} s, ${state.speed}`;
  element("up").textContent = `${up.length} of ${nodes.length}`;
  element("voters").textContent = up.filter((node) => node.voter).length;
  element("forwarders").textContent = up.filter((node) => node.forwarder).length;
  element("newest").textContent = newest;
  element("lag").textContent = up.length > 0 ? `${lags[lags.length >> 1]}, ${lags[lags.length - 1]}` : "none";
  element("heal").disabled = !nodes.some((node) => node.partitioned);
  element("boot").disabled = up.length === nodes.length;
  showRates(state, up.length);
  showStop(up.filter((node) => node.console));
  map.show(state, newest);
}

async function poll() {
  try {
    show(await call("GET", "/v1/state"));
    element("problem").hidden = true;
    setTimeout(poll, POLL_MS);
  } catch (error) {
    element("problem").textContent = error instanceof TypeError ? "The cluster does not answer." : error.message;
    element("problem").hidden = false;
    setTimeout(poll, 10 * POLL_MS);
  }
}

async function send(event) {
  event.preventDefault();
  const [path, text] = [`/v1/send?console=${element("console").value}`, element("text").value];
  const name = `${path} ${text}`;
  const tell = (words) => {
    element("outcome").textContent = `“${text}”: ${words}`;
  };
  newestSent = name;
  tell("waiting for a majority of voters…");
  if (underWay.has(name)) {
    return;
  }
  underWay.add(name);
  const words = await call("POST", path, text).then((command) => command.summary, (error) => error.message);
  if (newestSent === name) {
    tell(words);
  }
  underWay.delete(name);
}

function addKey(words, node, lag = 0, flash = 0) {
  const side = 24;
  const picture = Object.assign(document.createElement("canvas"), { width: side, height: side });
  const pen = picture.getContext("2d");
  pen.translate(side / 2, side / 2);
  drawNode(pen, { up: true, forwarder: true, ...node }, 5, lag, flash);
  element("key").appendChild(document.createElement("li")).append(picture, words);
}

addKey("forwarder", {});
addKey("other relay", { forwarder: false });
addKey("console", { console: true });
addKey("voter", { voter: true });
addKey("just delivered", {}, 0, 1);
LAG_COLOURS.slice(1).forEach(([most], place) => {
  addKey(most < Infinity ? `up to ${most} behind` : `over ${LAG_COLOURS[place][0]} behind`, {}, most);
});
addKey("cut off", { partitioned: true });
addKey("down", { up: false });

element("send").addEventListener("submit", send);
// A small mesh answers between the two clicks of a double click.
element("send").addEventListener("click", (event) => event.detail > 1 && event.preventDefault());
element("toggle").addEventListener("click", () => toggle(map.pointed));
element("heal").addEventListener("click", () => strike("partition", []));
element("boot").addEventListener("click", () => strike("boot", nodes.filter((node) => !node.up)));
poll();
