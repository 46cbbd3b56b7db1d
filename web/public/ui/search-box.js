import { byId, onItem, reconcile, setAttributes, setTexts } from "./dom.js";

/** @import { Group } from "../data/types.js" */
/** @import { Directory, Match } from "../model/members.js" */

const MAX_MATCHES = 8;

/** Finds a symbol by itself or by its name, and says which group it is in. */
export class SearchBox {
  #input = /** @type {HTMLInputElement} */ (byId("search"));
  #list = byId("matches");
  #directory;
  #choose;
  /** @type {Group[]} */
  #groups = [];
  /** @type {Match[]} Fixed while the text is, so that none moves from under the user. */
  #matches = [];
  #active = 0;

  /**
   * @param {Directory} directory
   * @param {(symbol: string, id?: number) => void} choose Given "" when the box is emptied.
   */
  constructor(directory, choose) {
    this.#directory = directory;
    this.#choose = choose;
    this.#input.oninput = this.#input.onfocus = () => this.#search();
    this.#input.onblur = () => this.#draw();
    this.#input.onkeydown = (event) => this.#press(event);
    this.#list.onpointerdown = (event) => event.preventDefault(); // The box keeps the focus.
    onItem(this.#list, "click", (symbol) => this.#pick(symbol));
  }

  focus() {
    this.#input.focus();
    this.#input.select();
  }

  /** @param {Group[]} groups */
  show(groups) {
    this.#groups = groups;
    this.#draw();
  }

  #search() {
    this.#matches = this.#directory.search(this.#input.value, this.#groups, MAX_MATCHES);
    this.#active = 0;
    if (!this.#input.value) this.#choose("");
    this.#draw();
  }

  /** @param {KeyboardEvent} event */
  #press(event) {
    const count = this.#matches.length;
    if (event.key === "Escape") {
      this.#pick("");
    } else if (event.key === "Enter" && count > 0) {
      this.#pick(this.#matches[this.#active].symbol);
    } else if ((event.key === "ArrowDown" || event.key === "ArrowUp") && count > 0) {
      event.preventDefault();
      this.#active = (this.#active + (event.key === "ArrowDown" ? 1 : count - 1)) % count;
      this.#draw();
    }
  }

  /** @param {string} symbol */
  #pick(symbol) {
    this.#input.value = symbol;
    this.#input.blur();
    this.#choose(symbol, this.#groupOf(symbol)?.id);
  }

  /** @param {string} symbol */
  #groupOf(symbol) {
    return this.#groups.find(({ members }) => members.includes(symbol));
  }

  #draw() {
    const open = document.activeElement === this.#input && this.#input.value.trim() !== "";
    this.#list.hidden = !open;
    setAttributes(this.#input, {
      "aria-expanded": open,
      "aria-activedescendant": open ? `match-${this.#active}` : "",
    });
    reconcile(
      this.#list,
      open ? this.#matches : [],
      ({ symbol }) => symbol,
      (item, { symbol, name }, index) => {
        const group = this.#groupOf(symbol);
        setTexts(item, { symbol, name, where: group ? `in #${group.id}` : "in no group" });
        setAttributes(item, { id: `match-${index}`, "aria-selected": index === this.#active });
      },
    );
  }
}
