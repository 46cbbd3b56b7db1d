// The trader screen. Whatever came from a feed is only ever set as text.

import { fetchCluster, signIn } from "./api.js";
import { Stream } from "./stream.js";

/** @import { Cluster, Group, Result, Skipped, Stale } from "./api.js" */

const SKIP_NOTICE_MS = 10_000;

/** @type {{result?: Result, stale?: Stale, skipped?: Skipped, skippedAt: number}} */
let shown = { skippedAt: 0 };

/** @param {string} id */
function element(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * @param {Element} parent
 * @param {string} tag
 * @param {number} count
 * @returns {Element[]} That many children, reusing those that are there.
 */
function children(parent, tag, count) {
  while (parent.children.length > count) parent.lastElementChild?.remove();
  while (parent.children.length < count) parent.append(document.createElement(tag));
  return [...parent.children];
}

/**
 * @param {Element} parent
 * @param {string} tag
 * @param {string[]} texts
 */
function fill(parent, tag, texts) {
  children(parent, tag, texts.length).forEach((child, index) => {
    if (child.textContent !== texts[index]) child.textContent = texts[index];
  });
}

/** @param {number} version */
function clockTime(version) {
  return new Date(version * 1000).toLocaleTimeString([], { hourCycle: "h23" });
}

/** @param {number} seconds */
function duration(seconds) {
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.floor(seconds / 60)} min` : `${Math.floor(seconds / 3600)} h`;
}

/**
 * @param {Group} group
 * @param {number} version
 */
function groupCells(group, version) {
  const quiet = new Set(group.quiet);
  return [
    `#${group.id}`,
    String(group.members.length),
    duration(version - group.since),
    group.mean_correlation.toFixed(2),
    group.return_bp.toFixed(1),
    group.members.map((member) => (quiet.has(member) ? `(${member})` : member)).join(" "),
  ];
}

function notices() {
  const { result, stale, skipped, skippedAt } = shown;
  if (stale) {
    const last = result ? `The groups below are from ${clockTime(result.version)}.` : "";
    return [`STALE: ${stale.reason}. ${last}`];
  }
  const missing = result?.missing_lines ?? [];
  return [
    result?.late && `LATE: this result is ${(result.age_ms / 1000).toFixed(1)} s old.`,
    skipped &&
      performance.now() - skippedAt < SKIP_NOTICE_MS &&
      `SKIPPED ${clockTime(skipped.from)} to ${clockTime(skipped.to)}: ${skipped.reason}.`,
    result?.warming_up && "WARMING UP: much of the window holds no price moves yet.",
    result?.searchers === 0 && "NO SEARCHERS: new groups may be missed.",
    missing.length > 0 && `MISSING FEED LINES: ${missing.join(", ")}.`,
    result?.notice,
  ].filter((notice) => typeof notice === "string");
}

function render() {
  const { result, stale } = shown;
  let state = result?.late ? "late" : "live";
  if (stale || !result) state = "stale";
  document.body.dataset.state = state;
  element("state").textContent = stale || result ? state.toUpperCase() : "CONNECTING";
  document.title = state === "live" ? "comove" : `${state.toUpperCase()} · comove`;
  fill(element("notices"), "li", notices());

  const groups = result?.groups ?? [];
  children(element("groups"), "tr", groups.length).forEach((row, rank) => {
    fill(row, "td", groupCells(groups[rank], result?.version ?? 0));
  });
  if (!result) return;
  const age = stale ? "" : ` · ${result.age_ms} ms after the close`;
  element("clock").textContent = `${clockTime(result.version)} · version ${result.version}${age}`;
  element("facts").textContent = [
    `threshold ${result.threshold}`,
    `${result.instruments.toLocaleString()} instruments`,
    `${result.edges.toLocaleString()} edges`,
    `${result.searchers} searchers`,
  ].join(" · ");
}

/** @param {Result | Skipped | Stale} message */
function show(message) {
  if (message.type === "result") shown = { ...shown, result: message, stale: undefined };
  if (message.type === "skipped") shown = { ...shown, skipped: message, skippedAt: performance.now() };
  if (message.type === "stale") shown = { ...shown, stale: message };
  render();
}

/** @param {Cluster} cluster */
function watch(cluster) {
  const select = /** @type {HTMLSelectElement} */ (element("view"));
  const wanted = new URLSearchParams(location.search).get("view");
  select.append(...cluster.views.map(({ name }) => new Option(name, name, false, name === wanted)));
  let stream = new Stream(cluster, select.value, show);
  select.onchange = () => {
    history.replaceState(null, "", `?view=${select.value}`);
    stream.close();
    shown = { skippedAt: 0 };
    render();
    stream = new Stream(cluster, select.value, show);
  };
}

async function start() {
  const cluster = await fetchCluster();
  element("sign-in").hidden = cluster !== null;
  if (cluster) watch(cluster);
}

element("sign-in").onsubmit = async (event) => {
  event.preventDefault();
  const token = /** @type {HTMLInputElement} */ (element("token"));
  const accepted = await signIn(token.value);
  token.value = "";
  element("sign-in-error").textContent = accepted ? "" : "That is not this cluster's view token.";
  if (accepted) await start();
};

start().catch((error) => show({ type: "stale", last_version: 0, reason: error.message }));
