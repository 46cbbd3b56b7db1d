import { exact, money, signed } from "../model/format.js";
import { RISING, sideIn } from "../model/sides.js";
import { underPointer } from "../model/steady.js";
import {
  byId,
  onItem,
  part,
  pointedIn,
  reconcile,
  remPixels,
  setAttributes,
  setTexts,
} from "./dom.js";

/** @import { Findings } from "../data/study.js" */
/** @import { Context } from "./context.js" */

/** As in the style sheet. */
const ROW_REM = 1.6;
const SPARE_ROWS = 10;

/** A group's members, largest positions first. Only the rows in sight exist. */
export class MemberList {
  #scroller = byId("members");
  #rows = part(this.#scroller, "rows");
  /** @type {string[]} */
  #members = [];
  /** @type {Map<string, string>} */
  #tags = new Map();
  /** @type {Context | undefined} */
  #context;
  #subject = "";
  /** @type {(symbol: string) => string} */
  #sideOf = () => "";

  /**
   * @param {(symbol: string) => void} point Told whose row is under the pointer, or "".
   * @param {(symbol: string) => void} ask Told whose row was clicked.
   */
  constructor(point, ask) {
    onItem(this.#rows, "click", ask);
    onItem(this.#rows, "pointerover", point);
    this.#scroller.onpointerleave = () => point("");
    this.#scroller.onscroll = () => this.#draw();
    new ResizeObserver(() => this.#draw()).observe(this.#scroller);
  }

  /**
   * @param {Findings} findings
   * @param {Context} context
   * @param {boolean} history
   */
  show({ result, group, turnover }, context, history) {
    const stake = (/** @type {string} */ symbol) => context.book?.exposure([symbol]).gross ?? 0;
    this.#sideOf = sideIn(group);
    const rises = (/** @type {string} */ symbol) => Number(this.#sideOf(symbol) === RISING);
    const ranked = [...group.members].sort((a, b) => rises(b) - rises(a) || stake(b) - stake(a));
    const subject = [result.view, group.id, context.symbol].join();
    // A row that is about to be clicked must not move.
    const pointed = subject === this.#subject && !history ? pointedIn(this.#rows) : undefined;
    const members = pointed ? underPointer(this.#members, ranked, pointed) : ranked;
    let top = pointed ? this.#scroller.scrollTop / rowPixels() : this.#anchor(members);
    if (subject !== this.#subject) top = Math.max(0, members.indexOf(context.symbol) - 1);
    this.#subject = subject;
    this.#members = members;
    this.#context = context;
    this.#tags = new Map();
    for (const symbol of turnover?.joined ?? []) this.#tags.set(symbol, "joined");
    for (const symbol of group.quiet) this.#tags.set(symbol, "quiet");
    const present = new Set(ranked);
    for (const symbol of members) if (!present.has(symbol)) this.#tags.set(symbol, "left");
    this.#rows.style.height = `${members.length * ROW_REM}rem`;
    this.#scroller.scrollTop = top * rowPixels();
    this.#draw();
  }

  /**
   * How many rows to scroll so that the same member stays at the top.
   * @param {string[]} members
   */
  #anchor(members) {
    const top = this.#scroller.scrollTop / rowPixels();
    if (top === 0) return 0;
    const places = new Map(members.map((member, place) => [member, place]));
    for (let row = Math.floor(top); row < this.#members.length; ++row) {
      const place = places.get(this.#members[row]);
      if (place !== undefined) return top + place - row;
    }
    return top;
  }

  #draw() {
    if (!this.#context) return;
    const { directory, book, symbol: found } = this.#context;
    const first = Math.max(0, Math.floor(this.#scroller.scrollTop / rowPixels()) - SPARE_ROWS);
    const count = Math.ceil(this.#scroller.clientHeight / rowPixels()) + 2 * SPARE_ROWS;
    reconcile(this.#rows, this.#members.slice(first, first + count), String, (row, symbol, at) => {
      const { name, sector } = directory.get(symbol);
      const held = book?.exposure([symbol]);
      const value = held?.gross ? signed(held.net, money) : "";
      const tag = this.#tags.get(symbol) ?? "";
      setTexts(row, { symbol, name, sector, tag, value });
      setAttributes(row, {
        "data-colour": directory.colour(sector),
        title: [symbol, name, sector].filter(Boolean).join(", "),
        "data-tag": tag,
        "data-side": tag === "left" ? "" : this.#sideOf(symbol),
        "aria-current": symbol === found,
      });
      setAttributes(part(row, "value"), { title: held?.gross ? exact(held.net) : "" });
      row.style.top = `${(first + at) * ROW_REM}rem`;
    });
  }
}

function rowPixels() {
  return ROW_REM * remPixels();
}
