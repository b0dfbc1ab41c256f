// The page's own record of this console's commands, newest first. It outlasts a reload, and the console's disk.
//
// A row is one command for ever. It has a `press` if it was sent from this page, and a `command` once the
// console has told of it. If the console then loses it, the row keeps its last state, and `isLost`.

import { Refusal, call, hasLostTime, isOfThisBoot, moment, readingsAt } from "./page.js";

export const NEWEST_SHOWN = 20;
export const OLDER_SHOWN = 100;
const LOOKS_PER_TURN = 5;

let rows = JSON.parse(sessionStorage.getItem("rows")) || [];
const inFlight = new Set();
let turn = 0;

export const allRows = () => rows;
export const isInFlight = (row) => inFlight.has(row);

export function keepRows(isKept = () => true) {
  rows = rows.filter(isKept);
  try {
    sessionStorage.setItem("rows", JSON.stringify(rows));
  } catch {
    // The receipts of large zones can fill the storage. A press is enough to find its command again.
    sessionStorage.setItem("rows", JSON.stringify(rows.filter((row) => row.press).map(({ press }) => ({ press }))));
  }
}

const rowWith = (ticket) => rows.find((row) => row.command?.ticket === ticket);
const lacksCommand = (row) => !row.command || row.isLost;

function take(command) {
  const row = rowWith(command.ticket) || rows.find((each) => lacksCommand(each) && each.press?.key === command.retry_key) || {};
  if (!rows.includes(row)) {
    rows.unshift(row);
  }
  return Object.assign(row, { command, isLost: false, refusal: null });
}

export const randomWord = () => crypto.getRandomValues(new Uint32Array(1))[0];
const hex = (number, digits) => number.toString(16).padStart(digits, "0").slice(-digits);

function crc32(text) {
  let sum = ~0;
  for (const byte of new TextEncoder().encode(text)) {
    sum ^= byte;
    for (let bit = 0; bit < 8; bit += 1) {
      sum = (sum >>> 1) ^ (sum & 1 ? 0xedb88320 : 0);
    }
  }
  return ~sum >>> 0;
}

// The option with which the console refuses a command that would go to other units. Their ids might not fit.
export const expecting = (units) =>
  ({ expect_targets: `crc32:${hex(crc32(units.map(({ node }) => node).sort((one, other) => one - other).join()), 8)}` });

// All tabs share this clock, and it never goes back.
function readKeyClock() {
  try {
    const last = JSON.parse(localStorage.getItem("key-clock")) || { clock: randomWord(), ms: 0 };
    const next = { clock: last.clock, ms: Math.max(Date.now(), last.ms + 1) };
    localStorage.setItem("key-clock", JSON.stringify(next));
    return next;
  } catch {
    return { clock: randomWord(), ms: 0 };
  }
}

export const tokenOf = (digits, isUrgent, text) =>
  digits.replace(/^(.{8})(.{4})(.{3})(.{3})/, "$1-$2-8$3-8$4-") + hex(crc32(`${digits} ${Number(isUrgent)} ${text}`), 4);

// A token: a UUID that names this browser as the giver, and has a rising count.
function newKey(query, text) {
  const isUrgent = ["", "true"].includes(new URLSearchParams(query).get("urgent"));
  const { clock, ms } = readKeyClock();
  return tokenOf(hex(clock, 8) + hex(ms, 11) + hex(randomWord(), 7), isUrgent, text);
}

// While the console runs on, all tries have the first one's readings, whatever is done to this browser's clock.
// After that it takes this page's clocks to convert them, so after a reload too there is no start.
function givenOf(press) {
  if (!isOfThisBoot(press.given)) {
    press.given = press.moment ? readingsAt(press.moment) : null;
  }
  return press.given ? `&given=${press.given}` : "";
}

// Just after a sleep, a span by the last reading would cover all of that sleep.
const readClockIfLost = async () => hasLostTime() && call("v1/status").then(() => true, () => false);

// Gives the console's reason if it refused this try. With no answer, the row stays as it is.
async function post(row, isFirstTry) {
  const { key, query, text } = row.press;
  const send = () => call(`v1/commands?${query}&wait=queued&retry_key=${key}&first_try=${isFirstTry}${givenOf(row.press)}`, { method: "POST", body: text });
  let command = null;
  inFlight.add(row);
  try {
    if (isFirstTry && await readClockIfLost()) {
      Object.assign(row.press, { given: null });
    }
    [command] = await send().catch((error) => (error.answer?.error === "other_clock" ? send() : Promise.reject(error)));
  } catch (error) {
    if (error instanceof Refusal && !error.answer.ticket) {
      return error.message;
    }
    command = error.answer;
  } finally {
    inFlight.delete(row);
  }
  if (command && lacksCommand(row)) { // a poll may have brought a newer state
    take(command);
  }
  return null;
}

// The options that date a job.
export async function datedNow() {
  const { clock, ms } = readKeyClock();
  const pressed = moment();
  await readClockIfLost();
  return { given: readingsAt(pressed), giver: `${clock}.${ms}` };
}

// Every press is a new command. Gives the reason if it was refused, and then leaves no row.
export async function sendNew(query, text) {
  const row = { press: { key: newKey(query, text), query: String(query), text, time: Date.now(), moment: moment() } };
  rows.unshift(row);
  givenOf(row.press);
  keepRows();
  const refusal = await post(row, true);
  keepRows((each) => each !== row || !refusal || row.command);
  return refusal;
}

export async function tryAgain(key) {
  const row = rows.find((each) => each.press?.key === key);
  if (row && !inFlight.has(row)) {
    row.press.isRetried = true;
    keepRows();
    row.refusal = await post(row, false);
  }
}

async function lookAgain(row) {
  const { ticket } = row.command;
  try {
    (await call(`v1/commands/${ticket}?stale`)).forEach(take);
  } catch (error) {
    if (error.answer?.error !== "unknown_ticket") {
      throw error;
    }
    const lost = rowWith(ticket); // a retry may have given the row another meanwhile
    if (lost) {
      lost.isLost = true;
    }
  }
}

// Gives the rows that the console lists as open. Those that `changeRarely` are looked at in turn.
export async function refreshRows(changeRarely) {
  const open = await call(`v1/commands?open&limit=${OLDER_SHOWN}`);
  const newest = await call(`v1/commands?limit=${NEWEST_SHOWN}`);
  if (newest.length === NEWEST_SHOWN && !rowWith(newest[0].ticket)) { // some have passed through unseen
    for (const { press } of rows.filter((row) => !row.command)) {
      (await call(`v1/commands?retry_key=${press.key}`)).forEach(take);
    }
  }
  const older = open.filter((command) => !newest.some(({ ticket }) => ticket === command.ticket));
  const listed = [...older, ...newest].map(take);
  const inOrder = [...listed];
  rows = rows.map((row) => (listed.includes(row) ? inOrder.pop() : row));

  const unlisted = rows.filter((row) => !listed.includes(row) && !lacksCommand(row) && !row.command.confirmed);
  turn = turn + LOOKS_PER_TURN < unlisted.length ? turn + LOOKS_PER_TURN : 0;
  for (const [place, row] of unlisted.entries()) {
    if (!changeRarely(row) || (place >= turn && place < turn + LOOKS_PER_TURN)) {
      await lookAgain(row);
    }
  }
  return open.map(({ ticket }) => rowWith(ticket));
}
