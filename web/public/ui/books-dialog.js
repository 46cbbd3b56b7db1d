import { counted, percentOver, whole } from "../model/format.js";
import { labelOf } from "../model/list-views.js";
import { unmatchedShare } from "../model/rules.js";
import { byId, part, reconcile, setAttributes, setText, setTexts } from "./dom.js";
import { attempt, offerDelete } from "./forms.js";
import { showMoney } from "./money.js";

/** @import { LostBook, SavedBook } from "../data/risk-api.js" */
/** @import { Host } from "./risk-desk.js" */

const SHOWN = 100;

/** Lists the books that the cluster keeps. */
export class BooksDialog {
  #dialog = /** @type {HTMLDialogElement} */ (byId("saved-books"));
  #search = /** @type {HTMLInputElement} */ (byId("book-search"));
  /** @type {(SavedBook | LostBook)[]} */
  #books = [];
  #host;
  #addRule;

  /**
   * @param {Host} host
   * @param {(book: string) => void} addRule
   */
  constructor(host, addRule) {
    this.#host = host;
    this.#addRule = addRule;
    this.#search.oninput = () => this.#show();
    // Enter would otherwise close the dialog.
    this.#search.onkeydown = ({ key }) => key !== "Enter";
  }

  open() {
    this.#books = [];
    this.#show();
    this.#dialog.showModal();
    attempt(this.#dialog, () => this.#load());
  }

  /** Takes out the books that are no longer shared. The other rows stay as they are. */
  async renew() {
    const shown = this.#books;
    const { api } = this.#host.source();
    const kept = this.#dialog.open ? await api.risk.books().catch(() => shown) : [];
    const ids = new Set(kept.map(({ id }) => id));
    if (shown !== this.#books || shown.every(({ id }) => ids.has(id))) return;
    this.#books = shown.filter(({ id }) => ids.has(id));
    this.#show();
  }

  async #load() {
    const { api, watch } = this.#host.source();
    this.#books = await api.risk.books();
    watch.renew();
    this.#show();
  }

  #show() {
    const search = this.#search.value.trim().toLowerCase();
    const found = this.#books.filter(({ id }) => id.toLowerCase().includes(search));
    const cut = found.length > SHOWN ? `, of which ${SHOWN} are shown` : "";
    setText(part(this.#dialog, "summary"), `${counted(found.length, "book")}${cut}.`);
    reconcile(
      part(this.#dialog, "entries"),
      found.slice(0, SHOWN),
      ({ id }) => id,
      (row, book) => this.#showRow(row, book),
    );
  }

  /** @type {(row: HTMLElement, book: SavedBook | LostBook) => void} */
  #showRow(row, book) {
    const { api, cluster } = this.#host.source();
    const { id } = book;
    setText(part(row, "name"), labelOf(id, cluster));
    if ("gross" in book) showFigures(row, book);
    else setTexts(row, { size: "Lost", net: "–", gross: "–", lacking: "–" });
    part(row, "open").onclick = () => {
      this.#dialog.close();
      this.#host.visit({ book: id });
    };
    part(row, "add-rule").onclick = () => {
      this.#dialog.close();
      this.#addRule(id);
    };
    part(row, "add-list").onclick = () =>
      attempt(this.#dialog, async () => {
        const { positions = {} } = await api.risk.book(id);
        this.#dialog.close();
        this.#host.newList(book.name, Object.keys(positions));
      });
    part(row, "drop").toggleAttribute("disabled", !book.may_manage);
    offerDelete(
      part(row, "drop"),
      () => attempt(this.#dialog, () => api.risk.drop("books", book).finally(() => this.#load())),
      () => this.#warnOfRules(id),
    );
  }

  /** @param {string} id */
  async #warnOfRules(id) {
    const { api, cluster } = this.#host.source();
    const rules = (await api.risk.rules().catch(() => [])).filter(({ book }) => book === id);
    const names = rules.map((rule) => labelOf(rule.id, cluster)).join(", ");
    setText(
      part(this.#dialog, "error"),
      names && `Without ${labelOf(id, cluster)}, these rules are no longer checked: ${names}.`,
    );
  }
}

/** @type {(row: HTMLElement, book: SavedBook) => void} */
function showFigures(row, { size, net, gross, unmatched, shares }) {
  setTexts(row, {
    size: whole(size),
    lacking: unmatched.size > 0 ? percentOver(unmatchedShare(unmatched, gross), 0) : "–",
  });
  showMoney(row, { net, gross });
  setAttributes(part(row, "name"), { title: `Shared with ${shares.join(", ") || "nobody"}` });
  setAttributes(part(row, "lacking"), { title: unmatched.symbols?.join(", ") ?? "" });
}
