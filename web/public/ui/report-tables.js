import { clock, counted, moment, signed, whole } from "../model/format.js";
import { endOf, placeOf } from "../model/inbox.js";
import { labelOf } from "../model/list-views.js";
import { formatPlace } from "../model/place.js";
import { sidesOf } from "../model/sides.js";
import { byId, part, reconcile, setAttributes, setText, setTexts } from "./dom.js";
import { showGains, showMoney } from "./money.js";

/** @import { Report } from "../data/risk-api.js" */
/** @import { Cluster } from "../data/types.js" */
/** @import { Place } from "../model/place.js" */

const NAMES_OF_A_BOOK = 4;
const NAMES_OF_A_GROUP = 40;

/** @type {(report: Report, cluster: Cluster) => void} */
export function showReport(report, cluster) {
  const { view, version, to, total, books, alerts, groups, events, notes } = report;
  const at = version ?? to;
  byId("report").hidden = false;
  reconcile(byId("notes"), notes, String, (item, note) => setText(item, `Note: ${note}.`));

  const sum = total ? `, together ${signed(total.gain, whole)}` : "";
  fill("books", `${counted(books.length, "book")}${sum}`, books, (row, book) => {
    const [worst] = book.groups;
    link(row, labelOf(book.id, cluster), { view, at, book: book.id, group: worst?.id });
    showGains(row, { gain: book.gain, overnight: book.overnight }, whole);
    showMoney(row, { gross: book.gross }, whole);
    const names = book.names.slice(0, NAMES_OF_A_BOOK);
    setTexts(row, {
      group: worst ? `#${worst.id} (${worst.sample.join(", ")}) ${signed(worst.gain, whole)}` : "",
      names: names.map(({ symbol, gain }) => `${symbol}\u00a0${signed(gain, whole)}`).join(", "),
    });
  });

  const open = alerts.filter(({ state }) => state === "open").length;
  fill(
    "alerts",
    `${counted(alerts.length, "alert")}, ${whole(open)} open`,
    alerts,
    (row, alert) => {
      link(row, clock(alert.version), placeOf(alert));
      setTexts(row, { text: alert.text, rule: alert.rule, end: endOf(alert), state: alert.state });
    },
  );

  const last = version ? `${counted(groups.length, "group")} at ${clock(version)}` : "No groups";
  fill("groups", last, groups, (row, group) => {
    link(row, `#${group.id}`, { view, at, group: group.id });
    const cut = group.members.length > NAMES_OF_A_GROUP ? " …" : "";
    setTexts(row, {
      size: whole(group.members.length),
      since: moment(group.since, at),
      correlation: group.mean_correlation.toFixed(2),
      usual: group.usual_correlation?.toFixed(2) ?? "–",
      text: sidesOf(group, group.members, NAMES_OF_A_GROUP).join("  ") + cut,
    });
  });

  fill("events", counted(events.length, "event"), events, (row, event) => {
    link(row, clock(event.version), { view, at: event.listed_at, group: event.id });
    setTexts(row, {
      group: `#${event.id}`,
      kind: event.kind.replace("_", " "),
      size: whole(event.size || event.size_before),
      text: event.sample.join(" "),
    });
  });
}

/**
 * @template T
 * @param {string} id
 * @param {string} title
 * @param {T[]} items
 * @param {(row: HTMLElement, item: T) => void} show
 */
function fill(id, title, items, show) {
  const table = /** @type {HTMLTableElement} */ (part(byId(id), "figures"));
  setTexts(byId(id), { title });
  table.hidden = items.length === 0;
  reconcile(table.tBodies[0], items, (_, at) => at, show);
}

/** @type {(row: HTMLElement, text: string, place: Place | undefined) => void} */
function link(row, text, place) {
  setTexts(row, { link: text });
  if (place) setAttributes(part(row, "link"), { href: `./${formatPlace(place)}` });
  else part(row, "link").removeAttribute("href");
}
