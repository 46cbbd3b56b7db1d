import { whereIs } from "../model/members.js";
import { byId, part, reconcile, setAttributes, setText, setTexts } from "./dom.js";

/** @import { Scene } from "../model/status.js" */
/** @import { Context } from "./context.js" */

/** The watched symbols, each with where it is. A button counts and shows those that do not fit. */
export class WatchList {
  #list = byId("watched");
  #more = byId("more-watched");
  #actions;

  /** @param {{find: (symbol: string) => void, forget: (symbol: string) => void}} actions */
  constructor(actions) {
    this.#actions = actions;
    this.#more.onclick = () => {
      setAttributes(this.#more, { "aria-expanded": this.#more.ariaExpanded !== "true" });
      this.#count();
    };
    addEventListener("resize", () => this.#count());
  }

  /**
   * @param {Scene} scene
   * @param {Context} context
   */
  show(scene, { watched, carried, keyOf }) {
    reconcile(this.#list, watched, String, (item, symbol) => {
      const { id, text } = whereIs(symbol, scene, carried, keyOf);
      setTexts(item, { symbol, where: text });
      setAttributes(item, { "data-grouped": id !== undefined, title: symbol });
      setAttributes(part(item, "forget"), { "aria-label": `Stop watching ${symbol}` });
      part(item, "find").onclick = () => this.#actions.find(symbol);
      part(item, "forget").onclick = () => this.#actions.forget(symbol);
    });
    this.#count();
  }

  /** What does not fit wraps to further rows, which are in sight only while the list is open. */
  #count() {
    const items = /** @type {HTMLElement[]} */ ([...this.#list.children]);
    const wrapped = items.filter(({ offsetTop }) => offsetTop > items[0].offsetTop).length;
    if (wrapped === 0) setAttributes(this.#more, { "aria-expanded": false });
    this.#more.hidden = wrapped === 0;
    setText(this.#more, this.#more.ariaExpanded === "true" ? "Fewer" : `+${wrapped} more`);
  }
}
