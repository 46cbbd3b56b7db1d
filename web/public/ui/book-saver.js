import { CHANGED, isRefusal, reasonOf } from "../data/api.js";
import { counted, money } from "../model/format.js";
import { labelOf, sharesIn } from "../model/list-views.js";
import { nameFor, positionsOf } from "../model/rules.js";
import { byId, part, reconcile, setText, setTexts } from "./dom.js";
import { attempt } from "./forms.js";
import { unmatchedText } from "./unmatched.js";

/** @import { LostBook, SavedBook } from "../data/risk-api.js" */
/** @import { Book } from "../positions/book.js" */
/** @import { Holdings } from "./positions-dialog.js" */
/** @import { Host } from "./risk-desk.js" */

const MAX_NAMED = 12;

/** The only way by which positions leave the tab: the user ticks a book here, and presses Send. */
export class BookSaver {
  #dialog = /** @type {HTMLDialogElement} */ (byId("book-saver"));
  #shares = /** @type {HTMLTextAreaElement} */ (byId("book-shares"));
  /** @type {{book: Book, name: string, isTicked: boolean, savedAs?: string}[]} */
  #offers = [];
  /** @type {Map<string, SavedBook | LostBook>} The cluster's, by what this user calls them. */
  #saved = new Map();
  #host;
  #done;

  /**
   * @param {Host} host
   * @param {() => void} done
   */
  constructor(host, done) {
    this.#host = host;
    this.#done = done;
    byId("book-cancel").onclick = () => this.#dialog.close();
  }

  open() {
    const { cluster, books, holdings, context } = this.#host.source();
    if (!holdings) return;
    const hasOneCurrency = books.filter(({ isWhole }) => isWhole).length === 1;
    this.#offers = books.map((book) => ({
      book,
      name: nameFor(book.name || holdings.name.replace(/\.\w+$/, "")),
      // The whole beside its parts would count twice in the firm's total.
      isTicked: hasOneCurrency && (books.length === 1 || !book.isWhole),
    }));
    const left = holdings.unmatched ?? [];
    const cautions = [
      !hasOneCurrency && "Tick only the currency that all the cluster's books are in.",
      !holdings.nets && "A symbol's longs and shorts will be netted.",
      unmatchedText(
        books.filter(({ isWhole }) => isWhole),
        context.carried,
      ),
      left.length > 0 &&
        `Left out of the gross, and so of every share: ${left.slice(0, MAX_NAMED).join(", ")}${left.length > MAX_NAMED ? " and more" : ""}.`,
    ];
    setText(part(this.#dialog, "caution"), cautions.filter(Boolean).join(" "));
    byId("book-shares-label").hidden = !cluster.ticket;
    this.#shares.value = "";
    this.#dialog.onsubmit = (event) => {
      event.preventDefault();
      attempt(this.#dialog, () => this.#send(holdings));
    };
    this.#show();
    attempt(this.#dialog, async () => {
      await this.#load();
      this.#dialog.showModal();
    });
  }

  async #load() {
    const { api, cluster } = this.#host.source();
    const books = await api.risk.books();
    this.#saved = new Map(books.map((book) => [labelOf(book.id, cluster), book]));
    this.#show();
  }

  #show() {
    reconcile(
      part(this.#dialog, "entries"),
      this.#offers,
      (_, at) => at,
      (row, offer) => {
        const [tick, name] = row.querySelectorAll("input");
        const { held, gross } = offer.book.total;
        const former = this.#saved.get(offer.name);
        const replaced = former && "gross" in former ? money(former.gross) : "lost positions";
        const fate = former ? `Replaces one of ${replaced}` : "New";
        setTexts(row, {
          label: offer.book.name || "The book",
          size: `${counted(held, "symbol")}, gross ${money(gross)}`,
          fate: offer.savedAs === offer.name && !offer.isTicked ? "Saved" : fate,
        });
        if (name.value !== offer.name) name.value = offer.name;
        [tick.checked, name.disabled] = [offer.isTicked, !offer.isTicked];
        row.oninput = () => {
          [offer.isTicked, offer.name] = [tick.checked, name.value];
          this.#show();
        };
      },
    );
    byId("book-send").toggleAttribute("disabled", !this.#offers.some(({ isTicked }) => isTicked));
  }

  /** @param {Holdings} holdings */
  async #send(holdings) {
    const { api, context } = this.#host.source();
    const ticked = this.#offers.filter(({ isTicked }) => isTicked);
    const saved = this.#saved;
    const typed = sharesIn(this.#shares.value);
    const shares = typed.filter((share) => share !== "nobody");
    if (new Set(ticked.map(({ name }) => name)).size < ticked.length) {
      throw new Error("two books have the same name");
    }
    for (const [done, offer] of ticked.entries()) {
      const { book, name } = offer;
      const positions = positionsOf(book, holdings.positions, context.carried ?? new Map());
      const body = { positions, ...(typed.length > 0 && { shares }) };
      try {
        await api.risk.putBook(name, body, saved.has(name));
      } catch (error) {
        this.#show();
        await this.#load().catch(() => {});
        const isTaken = isRefusal(error, CHANGED) && !saved.has(name);
        const cause = isTaken ? "a book of that name has been made meanwhile" : reasonOf(error);
        throw new Error(
          `${name}: ${cause}. Saved: ${done} of ${ticked.length}. Send saves those that are still ticked`,
        );
      }
      [offer.isTicked, offer.savedAs] = [false, name];
    }
    this.#dialog.close();
    this.#done();
  }
}
