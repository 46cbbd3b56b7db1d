import { clock, counted, percent, percentOver, period, whole } from "../model/format.js";
import { causeText } from "../model/gaps.js";
import { basisOf, isUnsure } from "../model/inbox.js";
import { labelOf } from "../model/list-views.js";
import { unmatchedShare } from "../model/rules.js";
import { byId, part, reconcileRanked, setAttributes, setTexts } from "./dom.js";
import { showGains, showMoney } from "./money.js";

/** @import { Inquiry } from "../data/inquiry.js" */
/** @import { Ranking, RankingAsked, Risk } from "../data/risk-api.js" */
/** @import { Cluster } from "../data/types.js" */
/** @import { Scene } from "../model/status.js" */

/**
 * Ranks the cluster's books by their exposure to the open group.
 * @param {Inquiry<RankingAsked, Ranking>} inquiry
 * @param {Scene} scene
 * @param {number | undefined} group Undefined also if the user may read no book, or has opened one.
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
  const gains = new Map(ranking?.gains?.books.map(({ id, gain }) => [id, gain]));
  const rows = (ranking?.books ?? []).map((book) => {
    return { ...book, name: labelOf(book.id, cluster), today: gains.get(book.id) };
  });
  if (ranking && ranking.count > 1) {
    const today = gains.size === ranking.count ? ranking.gains?.total.gain : undefined;
    const name = `All ${whole(ranking.count)}`;
    rows.unshift({ ...ranking.total, id: "", revision: 0, name, today });
  }
  setAttributes(root, { "data-sides": !!result?.residual });
  reconcileRanked(part(root, "ranks"), rows, ({ id }) => id, showRow);
}

/** @type {(ranking: Ranking, isPast: boolean) => string} */
function explain({ sd_bp, period: seconds, count, books, lost, usual_days }, isPast) {
  if (count + lost.length === 0) return isPast ? "No book existed then." : "You may read no book.";
  const then = isPast ? "The books are as they were then. " : "";
  const cut = count > books.length ? ` These are the first ${books.length} books.` : "";
  const ids = lost.map(({ id }) => id).join(", ");
  const lack = ids && `Left out, as their positions are lost: ${ids}. `;
  const basis = isUnsure(usual_days) ? `, by ${basisOf(usual_days)}` : "";
  const deviation = `One deviation is ${sd_bp.toFixed(1)} bp over ${period(seconds)}${basis}.`;
  return `${lack}${then}${deviation}${cut}`;
}

/** @type {(row: HTMLElement, risk: Risk & {name: string, today?: number}) => void} */
function showRow(row, risk) {
  const { name, today, net, gross, share, gain_per_sd, book_gross, unmatched, sides = [] } = risk;
  setTexts(row, {
    name,
    share: percent(share),
    lacking: unmatched.size > 0 ? percentOver(unmatchedShare(unmatched, book_gross), 0) : "–",
  });
  const [rising, falling] = sides.map(({ long, short }) => long - Math.abs(short));
  showMoney(row, { net, gross, rising, falling });
  showGains(row, { today, gain: -gain_per_sd, unwind: gain_per_sd });
  const title = `${counted(unmatched.size, "position")}, gross ${whole(unmatched.gross)}`;
  setAttributes(part(row, "lacking"), { title });
}
