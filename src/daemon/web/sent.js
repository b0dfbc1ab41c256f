// This console's commands: the newest, and older ones that are still open.

import { call, element, factsOf, show, spanOf, timeOfDay } from "./page.js";
import { addressOf } from "./roster.js";

const NEWEST_SHOWN = 20;
const OPEN_SHOWN = 100;
const UNDER_WAY = ["saving", "queued", "pending"];

// Why each listed command last had to wait. Once it has expired, the node may well be working again.
let obstacles = new Map();

// The word for a command, and its tone. One that still lacks a report never looks finished.
function stateOf(command) {
  const has = (state) => command.receipts.some((receipt) => receipt.state === state);
  if (command.state !== "accepted") {
    return [command.state.replace("_", " "), UNDER_WAY.includes(command.state) ? "wait" : "bad"];
  }
  const cases = [
    [command.verdict === "overridden", "overridden", "bad"],
    [command.verdict === "forged", "revoked", "bad"],
    [has("failed"), "failed", "bad"],
    [has("cancelled"), "partly cancelled", "bad"],
    [has("disputed"), "disputed", "bad"],
    [command.confirmed, "confirmed", "good"],
    [has("unknown"), "no word", "wait"],
    [has("delivered"), "delivered", "plain"],
    [command.if_quiet_since !== null && command.verdict !== "applies", "not judged", "wait"],
    [true, "accepted", "good"],
  ];
  return cases.find(([holds]) => holds).slice(1);
}

function reasonFor(command) {
  const obstacle = obstacles.get(command.ticket) || "";
  if (command.state === "expired") {
    return `It could not be sent within ${spanOf(command.expiry_s)}. ${obstacle && `At the time: ${obstacle}`}`;
  }
  const usual = { queued: "It waits for its turn on the air.", pending: "It waits for a majority of voters." };
  return command.state in usual ? obstacle || usual[command.state] : "";
}

function commandRow(command) {
  const [word, tone] = stateOf(command);
  const facts = [
    timeOfDay(command.time),
    ...addressOf(command, command.receipts.map((receipt) => receipt.target)),
    command.urgent && "urgent",
    command.if_quiet_since !== null && `if quiet since index ${command.if_quiet_since}`,
    command.expiry_s === null ? "no expiry" : `expiry ${spanOf(command.expiry_s)}`,
  ];
  return element("li", "",
    element("div", "payload", command.text),
    element("span", `state ${tone}`, word),
    element("div", "facts", ...factsOf(facts)),
    element("div", "detail", command.summary),
    element("div", "reason", reasonFor(command)));
}

export async function showSent(status) {
  const open = await call(`v1/commands?open&limit=${OPEN_SHOWN}`);
  const newest = await call(`v1/commands?limit=${NEWEST_SHOWN}`);
  const older = open.filter((command) => !newest.some(({ ticket }) => ticket === command.ticket));
  const commands = [...older, ...newest].reverse();
  const obstacle = status.pause ? status.pause.reason : "";
  obstacles = new Map(commands.map(({ ticket, state }) => [ticket, UNDER_WAY.includes(state) ? obstacle : obstacles.get(ticket)]));
  const rows = commands.map(commandRow);
  if (open.length === OPEN_SHOWN) {
    rows.push(element("li", "empty", `Only the newest ${OPEN_SHOWN} open commands are shown.`));
  }
  show("commands", ...(rows.length > 0 ? rows : [element("li", "empty", "Nothing yet.")]));
}
