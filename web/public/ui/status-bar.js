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
  setText(byId("facts"), result ? facts(result, cluster, settings) : "");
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
 * @param {Cluster} cluster
 * @param {View | undefined} view
 */
function facts(result, cluster, view) {
  return [
    `${view?.market_neutral ? "Market-neutral correlation" : "Correlation"} ≥ ${result.threshold}`,
    `${duration((view?.horizon ?? 1) * result.step)} returns over ${duration(cluster.window * result.step)}`,
    counted(result.instruments, "instrument"),
    counted(result.searchers, "searcher"),
    `version ${result.version}`,
    counted(result.edges, "edge"),
  ].join("  ·  ");
}
