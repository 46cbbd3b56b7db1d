// What a view shows, in words that need no manual.

import { period, whole } from "./format.js";

/** @import { Cluster, Result, View } from "../data/types.js" */

/**
 * @param {View} view
 * @param {Pick<Cluster, "step" | "window">} cluster
 * @param {number} [window] In steps, if a result has another than the view has now.
 */
export function describeView(view, cluster, window = view.window) {
  const span = (/** @type {number} */ steps) => period(steps * cluster.step);
  return [
    view.emerging ? "New crowds: names that moved together" : "Names that moved together",
    view.residual && " or against each other",
    view.size !== undefined && ` among ${whole(view.size)} listed`,
    ` over ${span(window)}`,
    view.emerging && `, and not in the ${span(cluster.window)} before`,
    view.residual && ", with common factors taken out",
    view.market_neutral && ", with the market's move taken out",
    view.robust && `${view.market_neutral ? " and" : ", with"} outsized moves capped`,
  ]
    .filter(Boolean)
    .join("");
}

/**
 * The view as it was set for that result. Unless a list view's definition is the same, nothing says
 * so for a result of release 0.6.0 or earlier.
 * @param {View} view
 * @param {Result} result
 * @returns {View | undefined}
 */
export function viewAt(view, result) {
  const { definition, horizon, market_neutral, robust, emerging, residual } = result;
  if (view.definition !== definition) return undefined;
  if (horizon === undefined) return definition === undefined ? undefined : view;
  const flags = { market_neutral: !!market_neutral, robust: !!robust, emerging: !!emerging };
  return { ...view, horizon, ...flags, residual };
}
