// How far what is on the screen can be trusted, in words.

import { clock, counted, day, moment, zone } from "./format.js";

/** @import { Result, Skipped, Stale } from "../data/types.js" */
/** @import { Sizes } from "./sizes.js" */

/**
 * @typedef {object} Scene What there is to show of one view.
 * @property {Sizes} sizes
 * @property {Result} [result]
 * @property {boolean} [joined] The result is the stream's first, and so was decided before it.
 * @property {Stale} [stale]
 * @property {Skipped} [skipped]
 * @property {boolean} [unsearched] No searcher reported for this result or a recent one.
 * @property {boolean} [history]
 * @property {number} [asked] In history, the version that was asked for.
 * @property {string} [problem] In history, why there is no result.
 */

/** @typedef {"connecting" | "live" | "late" | "stale" | "history"} State */
/** @typedef {{label: string, text: string}} Notice */

const STALE_CAUSES = new Map([
  ["no publisher", "No publisher can be reached"],
  ["no quorum", "The publishers have lost the log"],
  ["no new version", "No new version: the feed or the pipeline has stopped"],
  ["no result yet", "No result yet: is a feed running?"],
]);

/**
 * @param {Scene} scene
 * @returns {State}
 */
export function stateOf({ history, stale, result }) {
  if (history) return "history";
  if (stale) return "stale";
  if (!result) return "connecting";
  return result.late ? "late" : "live";
}

/**
 * @param {Scene} scene
 * @returns {Notice[]} The gravest first.
 */
export function noticesOf(scene) {
  const { result, stale, skipped, problem } = scene;
  if (stale) {
    const cause = STALE_CAUSES.get(stale.reason) ?? stale.reason;
    const last = result && `The groups below are from ${fullTime(result.version)}.`;
    return [{ label: "Stale", text: last ? `${cause}. ${last}` : cause }];
  }
  if (!result) return problem ? [{ label: "History", text: problem }] : [];
  const missing = result.missing_lines;
  const unsearched = scene.unsearched || result.searchers === 0;
  return Object.entries({
    History: scene.history && historyText(result, scene.asked ?? result.version),
    Late: !scene.history && result.late && lateText(result, scene.joined),
    "Missing feed": missing.length > 0 && `Sealed without ${missing.join(", ")}.`,
    "No searchers": unsearched && "New groups may have been missed.",
    "Warming up": result.warming_up && "Much of the window has no price moves.",
    Skipped: skipped && skippedText(skipped, result),
    Note: result.notice,
  }).flatMap(([label, text]) => (text ? [{ label, text }] : []));
}

/** @param {number} version */
function fullTime(version) {
  return `${day(version)} ${clock(version)} ${zone(version)}`;
}

/**
 * @param {Result} result
 * @param {number} asked
 */
function historyText({ version, step }, asked) {
  const text = `Not live. This is ${fullTime(version)}`;
  if (asked >= version && asked < version + step) return `${text}.`;
  return `${text}; there is no result for ${moment(asked, version)}.`;
}

/**
 * @param {Result} result
 * @param {boolean} [joined]
 */
function lateText({ age_ms, step, version }, joined) {
  const text = `Arrived ${(age_ms / 1000).toFixed(1)} s after its window closed`;
  if (!joined || age_ms > step * 1000) return `${text}.`;
  return `${text}, as this screen joined between versions. The next is due at ${clock(version + step)}.`;
}

/**
 * @param {Skipped} skipped
 * @param {Result} result
 */
function skippedText({ from, to, reason }, { step, version }) {
  const versions = counted(Math.round((to - from) / step) + 1, "version");
  return `${versions} from ${moment(from, version)}: ${reason}.`;
}
