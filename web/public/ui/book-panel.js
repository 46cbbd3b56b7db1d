import { clock, counted, moment, startOfDay, whole } from "../model/format.js";
import { labelOf } from "../model/list-views.js";
import { line } from "../model/plot.js";
import { byId, part, reconcileRanked, setAttributes, setText, setTexts } from "./dom.js";
import { showGains, showMoney } from "./money.js";

/** @import { Inquiry } from "../data/inquiry.js" */
/** @import { BookGain, Gains, GainsAsked } from "../data/risk-api.js" */
/** @import { Cluster } from "../data/types.js" */
/** @import { Place } from "../model/place.js" */
/** @import { Scene } from "../model/status.js" */

const POINT_SECONDS = 300;

/**
 * One book's gain or loss since midnight, with the groups and names that caused it.
 * @param {Inquiry<GainsAsked, Gains>} inquiry
 * @param {Scene} scene
 * @param {Place} place
 * @param {Cluster} cluster
 */
export function showBook(inquiry, { result, history = false, pending }, place, cluster) {
  const root = byId("book");
  const asked = place.book !== undefined && pending === undefined ? result : undefined;
  if (!document.hidden) {
    const from = startOfDay(asked?.version ?? 0);
    const every = POINT_SECONDS * Math.ceil(cluster.step / POINT_SECONDS);
    inquiry.follow(asked, history, { book: [place.book ?? ""], from, every, isPast: history });
  }
  root.hidden = place.book === undefined;
  const outcome = asked ? inquiry.outcome : null;
  const gains = outcome?.answer;
  const book = gains?.books[0];
  let remark = result || pending !== undefined ? "Reading…" : "No result to show.";
  if (inquiry.problem) remark = `${book ? "Not updating" : "Not read"}: ${inquiry.problem}.`;
  else if (book) remark = unmatchedIn(book);
  else if (outcome) remark = `Not known: ${outcome.reason ?? "it had no positions to read then"}.`;
  setTexts(root, {
    title: `Book ${labelOf(place.book ?? "", cluster)}`,
    note: gains ? `${moment((book ?? gains).from, gains.to)} to ${clock(gains.to)}` : "",
    remark,
  });
  part(root, "causes").hidden = !book;
  if (book) showCauses(root, book, place.group);
}

/** @param {BookGain} book */
function unmatchedIn({ unmatched: { size, gross } }) {
  const lack = `${counted(size, "position")}, gross ${whole(gross)}`;
  return size > 0 ? `No instrument matches ${lack}. The gain leaves that out.` : "";
}

/** @type {(root: HTMLElement, book: BookGain, open: number | undefined) => void} */
function showCauses(root, { gain, overnight, net, gross, series = [], groups, names }, open) {
  const totals = part(root, "totals");
  showGains(totals, { gain, overnight }, whole);
  showMoney(totals, { net, gross }, whole);
  const path = [0, ...series.map(([, sum]) => sum)];
  const [low, high] = [Math.min(...path), Math.max(...path, 1e-9)];
  setAttributes(part(root, "course"), { d: line(path, low, high), "data-sign": Math.sign(gain) });
  setAttributes(part(root, "zero"), { d: line([0, 0], low, high) });
  reconcileRanked(
    part(root, "by-group"),
    groups,
    ({ id }) => id,
    (row, group) => {
      setTexts(row, { id: `#${group.id}`, sample: group.sample.join(" ") });
      setAttributes(row, { "aria-current": group.id === open });
      showGains(row, { gain: group.gain }, whole);
      showMoney(row, { net: group.net });
    },
  );
  reconcileRanked(
    part(root, "by-name"),
    names,
    ({ symbol }) => symbol,
    (row, name) => {
      setText(part(row, "id"), name.symbol);
      showGains(row, { gain: name.gain }, whole);
      showMoney(row, { net: name.value });
    },
  );
}
