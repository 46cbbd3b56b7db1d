// The header's state, clock and views, and the strip of notices below it.

import { clock, counted, duration, whole, zone } from "../model/format.js";
import { noticesOf, stateOf } from "../model/status.js";
import { byId, reconcile, setAttributes, setText, setTexts } from "./dom.js";

/** @import { Cluster, Result, View } from "../data/types.js" */
/** @import { Scene } from "../model/status.js" */

/**
 * @param {Scene} scene
 * @param {Cluster} cluster
 * @param {string} view
 */
export function showStatus(scene, cluster, view) {
  const { result } = scene;
  const state = stateOf(scene);
  setAttributes(document.body, { "data-state": state, "data-version": result?.version ?? "" });
  setText(byId("state"), state.toUpperCase());
  const title = `${state === "live" ? "" : `${state.toUpperCase()} · `}${view} · comove`;
  if (document.title !== title) document.title = title;
  setTexts(byId("clock"), {
    time: result ? clock(result.version) : "--:--:--",
    zone: result ? zone(result.version) : "",
    age: result && state === "live" ? `+${whole(result.age_ms)} ms` : "",
  });

  showNotices(scene);
  const settings = cluster.views.find(({ name }) => name === view);
  setText(byId("facts"), result ? facts(result, settings) : "");
  byId("sign-out").hidden = !cluster.ticket;
  reconcile(
    byId("views"),
    cluster.views,
    ({ name }) => name,
    (button, { name }) => {
      setText(button, name);
      setAttributes(button, { "aria-pressed": name === view });
    },
  );
}

/** @param {Scene} scene */
function showNotices(scene) {
  reconcile(
    byId("notices"),
    noticesOf(scene),
    ({ label }) => label,
    (item, { label, text }) => {
      setTexts(item, { label, text });
      setAttributes(item, { title: text });
    },
  );
}

/**
 * @param {Result} result
 * @param {View | undefined} view Undefined once it has been removed.
 */
function facts(result, view) {
  const kinds = [
    view?.emerging && "emerging",
    view?.robust && "robust",
    view?.market_neutral && "market-neutral",
  ];
  const words = [...kinds.filter(Boolean), "correlation"].join(" ");
  const measure = words[0].toUpperCase() + words.slice(1);
  const still = result.too_few_moves ? `, ${whole(result.too_few_moves)} with too few moves` : "";
  const returns = view ? `${duration(view.horizon * result.step)} returns` : "returns";
  const window = result.window ? ` over ${duration(result.window * result.step)}` : "";
  return [
    `${view ? measure : "Threshold"} ≥ ${result.threshold}`,
    returns + window,
    counted(result.instruments, "instrument") + still,
    counted(result.searchers, "searcher"),
    `version ${result.version}`,
    counted(result.edges, "edge"),
  ].join("  ·  ");
}
