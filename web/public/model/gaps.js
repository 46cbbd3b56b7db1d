// Why the log has nothing to say of some versions, in words.

import { counted, moment } from "./format.js";

/** @import { Gap, View } from "../data/types.js" */

const CAUSES = new Map([
  ["no quotes", "the log has no quotes for then"],
  ["never computed", "never computed"],
  ["view not in force", "the view was not in force"],
  ["deleted", "lost, or deleted by retention"],
  ["not yet", "after the newest version"],
  ["warming up", "the window was warming up"],
]);

/** @param {string} cause As a publisher gives it. */
export const causeText = (cause) => CAUSES.get(cause) ?? (cause || "not in the log");

/**
 * What must be said beside a list of events, so that it is not taken for complete.
 * @param {{from: number, to: number, gaps: Gap[], events: unknown[]}} log
 * @param {number} step
 * @param {View} [view]
 * @returns {string[]}
 */
export function eventRemarks({ from, to, gaps, events }, step, view) {
  const versions = (/** @type {{from: number, to: number}[]} */ spans) =>
    spans.reduce((sum, span) => sum + (span.to - span.from) / step + 1, 0);
  const knowsSome = versions(gaps) < versions([{ from, to }]);
  // A night is no news, unless there is nothing else.
  const notable = gaps.filter(({ cause }) => cause !== "no quotes" || !knowsSome);
  const remarks = [...new Set(notable.map(({ cause }) => cause))].map((cause) => {
    const spans = notable.filter((gap) => gap.cause === cause);
    const [first, last] = [spans[0].from, spans[spans.length - 1].to];
    const when = `${moment(first, to)} to ${moment(last, first)}`;
    const part = spans.length > 1 ? `${counted(versions(spans), "version")} from ` : "";
    return `Not known for ${part}${when}: ${causeText(cause)}.`;
  });
  const rest = remarks.length > 0 ? " in the other versions" : "";
  const tellsBreakUps = view?.break_ups !== false;
  if (events.length === 0 && knowsSome) {
    remarks.push(
      `No group has formed${tellsBreakUps ? ", grown or broken up" : " or grown"}${rest}.`,
    );
  }
  if (tellsBreakUps) return remarks;
  const why = view?.emerging
    ? "a crowd leaves it once it is no longer new"
    : "its window has too few returns to tell one from chance";
  return [...remarks, `This view reports no break-ups: ${why}.`];
}
