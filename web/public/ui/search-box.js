import { whereIs } from "../model/members.js";
import { byId, onItem, reconcile, setAttributes, setTexts } from "./dom.js";

/** @import { Scene } from "../model/status.js" */
/** @import { Context } from "./context.js" */

const MAX_MATCHES = 8;

/**
 * Short text may be a symbol that the feed lacks, which Enter must not take for another stock.
 * @param {string} text As typed.
 * @param {string} name
 */
function isNameOf(text, name) {
  const [wanted, whole] = [text.toUpperCase(), name.toUpperCase()];
  if (text.length > 5) return whole.includes(wanted);
  const isSpelledAsName = /^(\p{Lu}|\p{Ll}{2})\p{Ll}{3}/u.test(text) || /[^\p{L}.-]/u.test(text);
  const startsName = isSpelledAsName && whole.startsWith(wanted);
  const isFirstWord = text.length > 3 && text !== wanted && whole.split(" ")[0] === wanted;
  return startsName || isFirstWord;
}

/** Finds a symbol by itself or by its name, and says which group it is in. */
export class SearchBox {
  #input = /** @type {HTMLInputElement} */ (byId("search"));
  #list = byId("matches");
  #choose;
  /** @type {{scene: Scene, context: Context} | undefined} */
  #shown;
  /** @type {string[]} While the text stays, they only grow, so that none moves from under the user. */
  #matches = [];
  #active = 0;

  /** @param {(symbol: string) => void} choose Given "" when the box is emptied. */
  constructor(choose) {
    this.#choose = choose;
    this.#input.oninput = this.#input.onfocus = () => {
      [this.#matches, this.#active] = [[], 0];
      if (!this.#input.value) this.#choose("");
      this.#draw();
    };
    this.#input.onblur = () => this.#draw();
    this.#input.onkeydown = (event) => this.#press(event);
    this.#list.onpointerdown = (event) => event.preventDefault(); // The box keeps the focus.
    onItem(this.#list, "click", (symbol) => this.#pick(symbol));
  }

  clear() {
    this.#input.value = "";
    this.#matches = [];
  }

  focus() {
    this.#input.focus();
    this.#input.select();
  }

  /**
   * @param {Scene} scene
   * @param {Context} context
   */
  show(scene, context) {
    this.#shown = { scene, context };
    this.#draw();
  }

  /** The matches and the text itself, so that a symbol can be watched before it is seen. */
  #options() {
    const typed = this.#input.value.trim().toUpperCase();
    if (!typed) return [];
    const exact = this.#matches.find((symbol) => symbol.toUpperCase() === typed);
    const others = this.#matches.filter((symbol) => symbol !== exact);
    const nameOf = (/** @type {string} */ symbol) =>
      this.#shown?.context.directory.get(symbol).name ?? "";
    const named = !exact && others.find((one) => isNameOf(this.#input.value.trim(), nameOf(one)));
    if (named) return [named, ...others.filter((symbol) => symbol !== named), typed];
    return [exact ?? typed, ...others];
  }

  /** @param {KeyboardEvent} event */
  #press(event) {
    const options = this.#options();
    const count = options.length;
    if (event.key === "Escape") {
      this.#pick("");
    } else if (event.key === "Enter" && count > 0) {
      this.#pick(options[this.#active]);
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
    this.#choose(symbol);
  }

  #draw() {
    if (!this.#shown) return;
    const { scene, context } = this.#shown;
    const { directory, carried, keyOf } = context;
    const text = this.#input.value;
    const open = document.activeElement === this.#input && text.trim() !== "";
    if (open) {
      const groups = scene.result?.groups ?? [];
      const found = directory.search(text, groups, carried?.values() ?? [], MAX_MATCHES);
      const symbols = new Set([...this.#matches, ...found.map(({ symbol }) => symbol)]);
      this.#matches = [...symbols].slice(0, MAX_MATCHES);
    }
    this.#list.hidden = !open;
    setAttributes(this.#input, {
      "aria-expanded": open,
      "aria-activedescendant": open ? `match-${this.#active}` : "",
    });
    reconcile(this.#list, open ? this.#options() : [], String, (item, symbol, index) => {
      const name = this.#matches.includes(symbol) ? directory.get(symbol).name : "Watch for it";
      setTexts(item, { symbol, name, where: whereIs(symbol, scene, carried, keyOf).text });
      setAttributes(item, { id: `match-${index}`, "aria-selected": index === this.#active });
    });
  }
}
