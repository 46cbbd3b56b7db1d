import { clock, counted, money, percent, percentOver, period } from "../model/format.js";
import { signed, whole } from "../model/format.js";
import { causeText } from "../model/gaps.js";
import { labelOf } from "../model/list-views.js";
import { unmatchedShare } from "../model/rules.js";
import { byId, part, reconcile, setAttributes, setTexts } from "./dom.js";

/** @import { Inquiry } from "../data/inquiry.js" */
/** @import { Ranking, RankingAsked, Risk } from "../data/risk-api.js" */
/** @import { Cluster } from "../data/types.js" */
/** @import { Scene } from "../model/status.js" */

/**
 * Ranks the cluster's books by their exposure to the open group.
 * @param {Inquiry<RankingAsked, Ranking>} inquiry
 * @param {Scene} scene
 * @param {number | undefined} group Undefined also if the user may read no book.
 * @param {Cluster} cluster
 */
export function showRanking(inquiry, { result, history = false, pending }, group, cluster) {
  const root = byId("ranking");
  const by = /** @type {HTMLSelectElement} */ (byId("rank-by")).value;
  const isAsked = pending === undefined && result?.groups.some(({ id }) => id === group);
  if (!document.hidden) {
    inquiry.follow(isAsked ? result : undefined, history, {
      group: group ?? 0,
      by,
      positions: history ? "then" : "now",
    });
  }
  const outcome = isAsked ? inquiry.outcome : null;
  const ranking = outcome?.answer;
  root.hidden = group === undefined;

  let remark = result || pending !== undefined ? "Reading…" : "No result to show.";
  if (result && pending === undefined && !isAsked) remark = "Not listed in this version.";
  else if (inquiry.problem) remark = `Not read: ${inquiry.problem}.`;
  else if (ranking) remark = explain(ranking, history);
  else if (outcome) remark = `Not known for this version: ${causeText(outcome.cause ?? "")}.`;
  setTexts(root, {
    title: `Books in #${group}`,
    note: outcome ? `as of ${clock(outcome.result.version)}` : "",
    remark,
  });
  const rows = (ranking?.books ?? []).map((book) => ({ ...book, name: labelOf(book.id, cluster) }));
  if (ranking && ranking.count > 1) {
    rows.unshift({ ...ranking.total, id: "", revision: 0, name: `All ${whole(ranking.count)}` });
  }
  reconcile(part(root, "ranks"), rows, ({ id }) => id, showRow);
}

/** @type {(ranking: Ranking, isPast: boolean) => string} */
function explain({ sd_bp, period: seconds, count, books, lost }, isPast) {
  if (count + lost.length === 0) return isPast ? "No book existed then." : "You may read no book.";
  const then = isPast ? "The books are as they were then. " : "";
  const cut = count > books.length ? ` These are the first ${books.length} books.` : "";
  const ids = lost.map(({ id }) => id).join(", ");
  const lack = ids && `Left out, as their positions are lost: ${ids}. `;
  return `${lack}${then}One deviation is ${sd_bp.toFixed(1)} bp over ${period(seconds)}.${cut}`;
}

/** @type {(row: HTMLElement, risk: Risk & {name: string}) => void} */
function showRow(row, { name, net, gross, share, gain_per_sd, book_gross, unmatched }) {
  setTexts(row, {
    name,
    net: signed(net, money),
    gross: money(gross),
    share: percent(share),
    gain: signed(-gain_per_sd, money),
    lacking: unmatched.size > 0 ? percentOver(unmatchedShare(unmatched, book_gross), 0) : "–",
  });
  setAttributes(part(row, "gain"), { "data-sign": Math.sign(-gain_per_sd) });
  const title = `${counted(unmatched.size, "position")}, gross ${whole(unmatched.gross)}`;
  setAttributes(part(row, "lacking"), { title });
}
