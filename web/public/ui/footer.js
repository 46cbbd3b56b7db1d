// The bar at the bottom: how each feed line is doing, what went into the result, and what can be browsed.

import { counted, lag, moment, whole } from "../model/format.js";
import { fullTime } from "../model/status.js";
import { byId, reconcile, setAttributes, setText, setTexts } from "./dom.js";

/** @import { Range, Result } from "../data/types.js" */

/**
 * @param {Result | undefined} result
 * @param {Range | undefined} range
 */
export function showFooter(result, range) {
  const lines = result ? linesOf(result) : [];
  reconcile(
    byId("lines"),
    lines,
    ({ name }) => name,
    (item, { name, behind, trouble }) => {
      setTexts(item, { name, lag: behind, trouble });
      setAttributes(item, { title: [name, behind, trouble].filter(Boolean).join(", ") });
    },
  );
  setText(byId("inputs"), result ? inputsText(result) : "");
  setText(byId("range"), range ? rangeText(range) : "");
}

/** @param {Result} result */
function inputsText({ instruments, too_few_moves, clamped }) {
  return [
    counted(instruments, "instrument"),
    too_few_moves && `${whole(too_few_moves)} with too few moves`,
    clamped && `${counted(clamped, "return")} clamped`,
  ]
    .filter(Boolean)
    .join(", ");
}

/**
 * Those in trouble come first, in case there is no room for all.
 * @param {Result} result
 */
function linesOf({ lines, late_quotes, silent_lines, overdue_lines, missing_lines }) {
  const lags = new Map(lines.map(({ name, lag_ms }) => [name, `${lag(lag_ms)} behind`]));
  const late = new Map(Object.entries(late_quotes));
  const names = new Set([...lags.keys(), ...late.keys(), ...silent_lines, ...missing_lines]);
  const described = [...names].sort().map((name) => {
    const troubles = [
      missing_lines.includes(name) && "missing",
      overdue_lines?.includes(name) && "overdue",
      silent_lines.includes(name) && "silent",
      late.has(name) && counted(late.get(name) ?? 0, "late quote"),
    ];
    return { name, behind: lags.get(name) ?? "", trouble: troubles.filter(Boolean).join(", ") };
  });
  return described.sort((a, b) => Number(!a.trouble) - Number(!b.trouble));
}

/** @param {Range} range */
function rangeText({ first, last, deleted_before, start_unknown }) {
  if (start_unknown) return "The oldest history cannot be read now";
  if (first === null || last === null) return "No history yet";
  const deleted = deleted_before ? "; older versions are deleted" : "";
  return `History from ${fullTime(first)} to ${moment(last, first)}${deleted}`;
}
