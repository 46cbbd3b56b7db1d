// The page of a day's report. It uses the sign-in of the screen.

import { Api, SIGNED_OUT, isRefusal, reasonOf } from "./data/api.js";
import { Paced } from "./data/paced.js";
import { Session } from "./data/session.js";
import { inputTime, moment, parseInputTime, zone } from "./model/format.js";
import { labelOf } from "./model/list-views.js";
import { byId, part, reconcile, setAttributes, setText } from "./ui/dom.js";
import { save } from "./ui/handouts.js";
import { showReport } from "./ui/report-tables.js";
import { restoreTheme } from "./ui/theme.js";
import { restoreZone } from "./ui/time-controls.js";

/** @import { Cluster } from "./data/types.js" */

const TYPING_PAUSE_MS = 300;
const RETRY_MS = 2000;
const UNAVAILABLE = 503;

const day = /** @type {HTMLInputElement} */ (byId("day"));
const view = /** @type {HTMLSelectElement} */ (byId("view"));
const api = new Api(() => {});
const loading = new Paced(() => complaining(load), TYPING_PAUSE_MS);
/** @type {Cluster | undefined} */
let cluster;

new Session(
  () => cluster && { api, cluster },
  () => {
    document.body.replaceChildren();
    location.replace(".");
  },
);

/** The chosen day, in the zone of the screen's times. */
function wanted() {
  const next = new Date(day.valueAsNumber + 86_400_000).toISOString().slice(0, 10);
  const [from, to] = [day.value, next].map((date) => parseInputTime(`${date}T00:00`));
  return { from, to, view: view.value };
}

/** @param {() => Promise<void>} work */
async function complaining(work) {
  setText(byId("problem"), "");
  try {
    await work();
  } catch (error) {
    // A publisher may still be adding up the day.
    if (work === load && isRefusal(error, UNAVAILABLE)) setTimeout(() => loading.soon(), RETRY_MS);
    const isSignedOut = isRefusal(error, SIGNED_OUT);
    const problem = isSignedOut ? "Sign in on the screen first" : `That failed: ${reasonOf(error)}`;
    setText(byId("problem"), `${problem}.`);
  }
}

async function load() {
  byId("report").hidden = true;
  offer(undefined);
  setText(part(document.body, "span"), "");
  const known = await (cluster ? api.cluster() : start());
  if (!day.validity.valid) return;
  const asked = wanted();
  setText(part(document.body, "span"), "Reading…");
  const report = await api.risk
    .report(asked)
    .finally(() => setText(part(document.body, "span"), ""));
  if (!day.validity.valid || JSON.stringify(asked) !== JSON.stringify(wanted())) return;
  history.replaceState(null, "", `?${new URLSearchParams({ day: day.value, view: view.value })}`);
  const span = `${moment(report.from, 0)} to ${moment(report.to, report.from)} ${zone(report.to)}`;
  setText(part(document.body, "span"), span);
  showReport(report, known);
  offer(new File([report.csv], `comove-report-${day.value}.csv`, { type: "text/csv" }));
}

/** @param {File | undefined} file It came with the page, so both have the same figures. */
function offer(file) {
  byId("download").toggleAttribute("disabled", !file);
  byId("download").onclick = () => file && save(file, file.name);
}

async function start() {
  const known = await api.cluster();
  const asked = Object.fromEntries(new URLSearchParams(location.search));
  const views = [...known.views.map(({ name }) => name), ...(asked.view ? [asked.view] : [])];
  reconcile(view, [...new Set(views)], String, (option, id) => {
    setAttributes(option, { value: id });
    setText(option, labelOf(id, known));
  });
  view.value = asked.view || views[0];
  day.value = asked.day ?? "";
  day.value ||= inputTime(Date.now() / 1000).slice(0, 10);
  return (cluster = known);
}

restoreTheme();
restoreZone();
day.onchange = view.onchange = () => {
  offer(undefined);
  loading.soon();
};
byId("print").onclick = () => print();
loading.now();
