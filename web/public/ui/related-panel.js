import { clock, counted, exact, money, signed } from "../model/format.js";
import { causeText } from "../model/gaps.js";
import { RISING } from "../model/sides.js";
import { underPointer } from "../model/steady.js";
import {
  byId,
  keysOf,
  onItem,
  part,
  pointedIn,
  reconcile,
  setAttributes,
  setText,
  setTexts,
} from "./dom.js";

/** @import { Inquiry } from "../data/inquiry.js" */
/** @import { Related, Relative, Subject } from "../data/types.js" */
/** @import { Scene } from "../model/status.js" */
/** @import { Context } from "./context.js" */

const SIDES = /** @type {const} */ (["with", "against"]);

/** What moves with and against a symbol, or else the open group. */
export class RelatedPanel {
  #root = byId("related");
  /** Whom the lists are about. */
  #name = "";

  /** @param {(symbol: string) => void} ask Given "" to go back to the open group. */
  constructor(ask) {
    for (const side of SIDES) onItem(part(this.#root, side), "click", ask);
    byId("close-related").onclick = () => ask("");
  }

  /**
   * @param {Inquiry<Subject, Related>} inquiry
   * @param {Scene} scene
   * @param {number | undefined} group
   * @param {Context} context
   */
  show(inquiry, { result, history = false, pending }, group, context) {
    const symbol = context.carried?.get(context.keyOf(context.asked)) ?? context.asked;
    const subject = symbol ? { symbol } : { group: group ?? 0 };
    const isListed = symbol || result?.groups.some(({ id }) => id === group);
    if (!document.hidden) {
      inquiry.follow(isListed && pending === undefined ? result : undefined, history, subject);
    }
    this.#root.hidden = !symbol && group === undefined;
    byId("close-related").hidden = !symbol;
    const name = symbol || `#${group}`;
    const open = symbol ? undefined : result?.groups.find(({ id }) => id === group);
    const fallen = open?.falling?.length ?? 0;
    const side = fallen > 0 && fallen < (open?.members.length ?? 0) ? `, side ${RISING}` : "";
    const outcome = isListed ? inquiry.outcome : null;
    const related = outcome?.answer;

    let remark = result || pending !== undefined ? "Reading…" : "No result to show.";
    if (result && pending === undefined && !isListed) remark = "Not listed in this version.";
    else if (inquiry.problem) remark = `Not read: ${inquiry.problem}.`;
    else if (outcome) remark = remarkOn(name, outcome, !!result?.definition);
    setTexts(this.#root, {
      title: `With and against ${name}${side}`,
      note: symbol ? aboutSymbol(symbol, related, context) : "",
      "as-of": outcome ? `as of ${clock(outcome.result.version)}` : "",
    });
    setText(part(this.#root, "empty"), remark);
    for (const side of SIDES) {
      const list = part(this.#root, side);
      setAttributes(list, { "data-none": related && !remark ? `Nothing moves ${side} it.` : "" });
      const names = new Map(related?.[side].map((relative) => [relative.symbol, relative]));
      if (name !== this.#name) list.scrollTop = 0;
      // A row that is about to be clicked must not move.
      const isHeld = related && !history && name === this.#name && list.matches(":hover");
      const ranked = [...names.keys()];
      const order = isHeld ? underPointer(keysOf(list), ranked, pointedIn(list)) : ranked;
      reconcile(list, order, String, (row, symbol) => {
        showRelative(row, names.get(symbol) ?? { symbol }, related?.threshold ?? 0, context);
      });
    }
    this.#name = name;
  }
}

/**
 * @param {string} name
 * @param {{answer?: Related, cause?: string, reason?: string}} outcome
 * @param {boolean} isList
 */
function remarkOn(name, { answer, cause = "", reason = "" }, isList) {
  // The API has one cause for both.
  if (reason.includes("not in the view's list")) return `${name} is not in this list.`;
  if (cause === "no moves") return `${name} did not move in this window, or is not in the feed.`;
  if (!answer) return `Not known for this version: ${causeText(cause)}.`;
  if (answer.with.length + answer.against.length > 0) return "";
  return isList
    ? "This list has no other name that has moved. Ask a view of the whole market."
    : "No other name has moved enough to compare.";
}

/**
 * @param {string} symbol
 * @param {Related | undefined} related
 * @param {Context} context
 */
function aboutSymbol(symbol, related, { directory }) {
  const moves = related?.moves === undefined ? "" : counted(related.moves, "move");
  return [directory.get(symbol).name, moves].filter(Boolean).join(" · ");
}

/**
 * @param {HTMLElement} row
 * @param {Partial<Relative> & {symbol: string}} relative Only a symbol if it has left the list.
 * @param {number} threshold
 * @param {Context} context
 */
function showRelative(row, { symbol, correlation, group }, threshold, { directory, book }) {
  const { name, sector } = directory.get(symbol);
  const held = book?.exposure([symbol]);
  setTexts(row, {
    symbol,
    correlation: correlation === undefined ? "–" : signed(correlation, (size) => size.toFixed(2)),
    where: group === undefined ? "" : `#${group}`,
    name,
    value: held?.gross ? signed(held.net, money) : "",
  });
  setAttributes(part(row, "value"), { title: held?.gross ? exact(held.net) : "" });
  const isWeak = Math.abs(correlation ?? 0) < threshold;
  const why = correlation === undefined ? "no longer listed" : "under the threshold";
  const title = [symbol, name, sector, isWeak && why].filter(Boolean).join(", ");
  setAttributes(row, { "data-weak": isWeak, title });
}
