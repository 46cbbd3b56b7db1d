// Joins the dialogs for the cluster's books, rules and alerts.

import { inputTime } from "../model/format.js";
import { BookSaver } from "./book-saver.js";
import { BooksDialog } from "./books-dialog.js";
import { byId } from "./dom.js";
import { Inbox } from "./inbox.js";
import { RulesDialog } from "./rules-dialog.js";

/** @import { Api } from "../data/api.js" */
/** @import { RiskWatch } from "../data/risk-watch.js" */
/** @import { Cluster } from "../data/types.js" */
/** @import { Place } from "../model/place.js" */
/** @import { Book } from "../positions/book.js" */
/** @import { Context } from "./context.js" */
/** @import { Holdings } from "./positions-dialog.js" */

/**
 * @typedef {object} Host
 * @property {() => {api: Api, cluster: Cluster, watch: RiskWatch, navigation: {place: Place},
 *   context: Context, books: Book[], holdings: Holdings | null, desktop: boolean}} source
 * @property {(name: string, symbols: string[]) => void} newList
 * @property {() => Promise<boolean>} completePositions Whether they are now fit to be saved.
 * @property {(place: Partial<Place>) => void} visit
 */

/** @param {Host} host */
export function bindRiskDesk(host) {
  const rules = new RulesDialog(host);
  const books = new BooksDialog(host, (book) => rules.edit({ book }));
  const saver = new BookSaver(host, () => books.open());
  /** @type {(button: string, next: () => void) => void} */
  const leadsOn = (button, next) => {
    byId(button).onclick = () => {
      byId(button).closest("dialog")?.close();
      next();
    };
  };
  leadsOn("show-books", () => books.open());
  leadsOn("show-rules", () => rules.open());
  leadsOn("show-report", () => {
    const { navigation, cluster } = host.source();
    const { view, at = Date.now() / 1000 } = navigation.place;
    const id = cluster.views.find(({ name }) => name === view)?.id ?? view;
    open(`report.html?${new URLSearchParams({ day: inputTime(at).slice(0, 10), view: id })}`);
  });
  leadsOn("go-to-rules", () => rules.open());
  const save = async () => (await host.completePositions()) && saver.open();
  leadsOn("add-book", save);
  byId("use-and-save").onclick = save;
  return { inbox: new Inbox(host), books };
}
