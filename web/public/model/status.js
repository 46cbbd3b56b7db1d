// How far what is on the screen can be trusted, in words.

import { clock, counted, day, duration, lag, moment, whole, zone } from "./format.js";
import { causeText } from "./gaps.js";

/** @import { Graph, Result, Skipped, Stale } from "../data/types.js" */
/** @import { Sizes } from "./sizes.js" */

/**
 * @typedef {object} Scene What there is to show of one view.
 * @property {Sizes} sizes
 * @property {Result} [result]
 * @property {boolean} [joined] The result is the stream's first, and so was decided before it.
 * @property {Stale} [stale]
 * @property {Skipped[]} [skips] The recent ones, oldest first.
 * @property {Graph} [graph] The last word on a graph, which may be of an earlier version.
 * @property {boolean} [graphless] Several results in a row were chosen with no graph.
 * @property {boolean} [unsearched] No searcher reported for several results in a row.
 * @property {boolean} [resettled] The view's settings have just changed.
 * @property {boolean} [history]
 * @property {string} [offLive] Why the newest version is shown as history, though live was wanted.
 * @property {number} [pending] The version that is being read. Any result is of another.
 * @property {{version: number, cause: string}} [missing] A version that was asked for in vain.
 * @property {number} [between] The time that was asked for, if no version closes at it.
 * @property {string} [problem] Why there is nothing to show.
 */

/** @typedef {"connecting" | "live" | "late" | "stale" | "history" | "no result"} State */
/** @typedef {{label: string, text: string}} Notice */

const STALE_CAUSES = new Map([
  ["no publisher", "No publisher can be reached"],
  ["no quorum", "The publishers have lost the log"],
  ["no new version", "No new version: the feed or the pipeline has stopped"],
  ["held up", "Results are held up on their way to this screen"],
  ["no result yet", "No result yet: is a feed running?"],
  ["no quotes", "No quotes: the producers run, but their sources send nothing usable"],
  ["view not in force", "This view has been removed"],
  ["signed out", "The view token is no longer accepted"],
  ["old quotes", "No live feed"],
]);

/** Results that arrive this long after their time are history being fed, and not a delayed feed. */
const HISTORY_AGE_MS = 3_600_000;

/**
 * Whether the stream has nothing live to show, nor groups that were live before it went stale.
 * @param {Scene} scene
 */
export function isOffLive({ result, stale, joined }) {
  if (!result) return stale !== undefined;
  // Until the stream goes stale, an overdue result is as likely that of a delayed feed.
  const wasOverdue = joined && !!stale && result.late && result.age_ms > 2 * result.step * 1000;
  return wasOverdue || result.age_ms > HISTORY_AGE_MS;
}

/**
 * @param {Scene} scene
 * @returns {State}
 */
export function stateOf({ history, stale, result, missing, problem }) {
  if (problem || (missing && !result)) return "no result";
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
  const { result, stale, skips = [], problem, missing, pending } = scene;
  if (problem) return [{ label: "No result", text: problem }];
  if (pending !== undefined) return [{ label: "History", text: `Reading ${fullTime(pending)}…` }];
  if (stale) {
    const last = result && `The groups below are from ${fullTime(result.version)}.`;
    return [
      {
        label: "Stale",
        text: last ? `${staleText(stale.reason)}. ${last}` : staleText(stale.reason),
      },
    ];
  }
  if (!result) {
    if (!missing) return [];
    const text = `${fullTime(missing.version)}: ${causeText(missing.cause)}.`;
    return [{ label: "No result", text: `${text} ← and → go to the nearest result.` }];
  }
  const lateQuotes = Object.entries(result.late_quotes).map(
    ([line, n]) => `${whole(n)} on ${line}`,
  );
  // The farm does not search a list view.
  const unsearched =
    !result.definition && (scene.history ? result.searchers === 0 : scene.unsearched);
  // A window may reach back to before the first quote.
  const { unmoved_steps = 0, window = Infinity, step } = result;
  const still =
    unmoved_steps >= window ? "in this window" : `for ${duration(unmoved_steps * step)}`;
  return Object.entries({
    History: scene.history && historyText(result, scene),
    Late: !scene.history && result.late && lateText(result, scene.joined),
    "No quotes": result.no_quotes && "No line had a usable quote at this time.",
    "Missing feed": sentence("Sealed without", result.missing_lines),
    "Late quotes": sentence("This window is affected by", lateQuotes),
    "Silent feed": sentence("No usable quotes from", result.silent_lines),
    "Still prices": isStill(result) && `No price has moved ${still}.`,
    "Graph missing": lacksGraph(scene) && "These groups are true, but new ones may be missed.",
    "No searchers": unsearched && !lacksGraph(scene) && "New groups may have been missed.",
    "Warming up": result.warming_up && "Much of the window has no price moves.",
    "Unknown symbols": unknownText(result),
    Settings: scene.resettled && "This view's settings have just changed.",
    Skipped: skippedText(skips, result),
    Note: result.notice,
  }).flatMap(([label, text]) => (text ? [{ label, text }] : []));
}

/** @param {Scene} scene */
export const lacksGraph = ({ result, history, graphless }) =>
  history ? result?.unaided || result?.graph_missing : graphless;

/**
 * In a thin window a step or two without a move are usual.
 * @param {Result} result
 */
const isStill = ({ unmoved_steps = 0, warming_up, no_quotes }) =>
  !no_quotes && unmoved_steps > (warming_up ? 2 : 0);

/**
 * Why no followers are on show, or "" if they are or soon will be.
 * @param {{outcome: {cause?: string} | null, problem: string}} inquiry
 */
export function followersRemark({ outcome, problem }) {
  if (!outcome) return problem && `Followers not read: ${problem}.`;
  return outcome.cause === undefined ? "" : `Followers are not known: ${causeText(outcome.cause)}.`;
}

/** @param {number} version */
export function fullTime(version) {
  return `${day(version)} ${clock(version)} ${zone(version)}`;
}

/** @param {string} reason */
const staleText = (reason) => STALE_CAUSES.get(reason) ?? reason;

/**
 * @param {string} start
 * @param {string[]} items
 */
const sentence = (start, items) => items.length > 0 && `${start} ${items.join(", ")}.`;

/** @param {Result} result */
function unknownText({ unknown_symbols = [], unknown_count = 0 }) {
  const more = unknown_count - unknown_symbols.length;
  return sentence("The market lacks", [
    ...unknown_symbols,
    ...(more ? [`${whole(more)} more`] : []),
  ]);
}

/**
 * @param {Result} result
 * @param {Scene} scene
 */
function historyText({ version }, { missing, offLive, between }) {
  const time = fullTime(version);
  if (offLive) return `Not live. This is the newest version, ${time}. ${staleText(offLive)}.`;
  if (!missing && between) {
    return `Not live. This is ${time}; ${moment(between, version)} lies between versions.`;
  }
  if (!missing) return `Not live. This is ${time}.`;
  const asked = `${moment(missing.version, version)}: ${causeText(missing.cause)}`;
  return `Not live. This is ${time}; there is no result for ${asked}.`;
}

/**
 * @param {Result} result
 * @param {boolean} [joined]
 */
function lateText({ age_ms, step, version }, joined) {
  const text = `Arrived ${lag(age_ms)} after its window closed`;
  if (!joined || age_ms > step * 1000) return `${text}.`;
  return `${text}, as this screen joined between versions. The next is due at ${clock(version + step)}.`;
}

/**
 * @param {Skipped[]} skips
 * @param {Result} result
 */
function skippedText(skips, { step, version }) {
  const counts = skips.map(({ from, to }) => Math.round((to - from) / step) + 1);
  const each = skips.map(
    ({ from, reason }, at) =>
      `${counted(counts[at], "version")} from ${moment(from, version)}: ${reason}.`,
  );
  // The strip may have room only for the start.
  if (skips.length > 1) each.unshift(`${whole(counts.reduce((a, b) => a + b))} in all.`);
  return each.join(" ");
}
