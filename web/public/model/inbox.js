// The alerts of rules, and the gains of books, in words.

import { counted, moment } from "./format.js";
import { labelOf } from "./list-views.js";

/** @import { RuleAlert } from "../data/risk-api.js" */
/** @import { Place } from "./place.js" */

const USUAL_DAYS = 5;

/** @type {(alert: RuleAlert, cluster: {user?: string}) => string} */
export function originOf({ rule, view, other_groups: others = [], usual_days }, cluster) {
  if (!rule) return "Any of your rules";
  const also = others.length > 0 ? `, also #${others.join(", #")}` : "";
  const basis = isUnsure(usual_days) ? `. Deviations rest on ${basisOf(usual_days)}` : "";
  return `Rule ${rule}, in the view ${labelOf(view, cluster)}${also}${basis}`;
}

/** @param {number | undefined} days How many earlier days a figure rests on, if on any at all. */
export const isUnsure = (days) => days !== undefined && days < USUAL_DAYS;

/** @param {number} [days] */
export function basisOf(days) {
  if (!days) return "the window alone";
  return isUnsure(days) ? `only ${counted(days, "earlier day")}` : `the last ${days} days`;
}

/** @param {RuleAlert} alert Gives "" for one about a moment. */
export function endOf({ lasts, ended, version }) {
  if (ended) return `ended ${moment(ended, version)}`;
  return lasts ? "lasts" : "";
}

/** @type {(alert: RuleAlert, now: number) => string} What its row stands for, beside itself. */
export function burstOf({ together }, now) {
  if (!together || together.count === 1) return "";
  const books = together.books > 1 ? ` for ${counted(together.books, "book")}` : "";
  return `${counted(together.count, "alert")}${books} since ${moment(together.from, now)}`;
}

/** @type {(alert: RuleAlert) => Place | undefined} A notice is about no version. */
export function placeOf({ kind, view, version, group, book }) {
  return kind === "interrupted" ? undefined : { view, at: version, group, book };
}
