// What the user can take away of the version on show: a CSV file, or a link.

import { reasonOf } from "../data/api.js";
import { LINKED_ID_LENGTH, formatPlace } from "../model/place.js";
import { toast } from "./toast.js";

/** @import { Api } from "../data/api.js" */
/** @import { Navigation } from "../data/navigation.js" */
/** @import { Cluster } from "../data/types.js" */

/** By then the browser has read the file. */
const SAVING_MS = 8000;

/** @type {(content: Blob, name: string) => void} */
export function save(content, name) {
  const link = document.createElement("a");
  link.href = URL.createObjectURL(content);
  link.download = name;
  link.click();
  setTimeout(() => URL.revokeObjectURL(link.href), SAVING_MS);
}

/** @param {{api: Api, navigation: Navigation}} source */
export async function download({ api, navigation }) {
  const { result, pending } = navigation.scene;
  if (!result || pending !== undefined) return toast("There is no result to download yet.");
  try {
    save(await api.csv(result.view, result.version), `comove-${result.view}-${result.version}.csv`);
  } catch (error) {
    toast(`The download failed: ${reasonOf(error)}.`);
  }
}

/** @param {{cluster: Cluster, navigation: Navigation}} source */
export async function copyLink({ cluster, navigation: { scene, place } }) {
  const at = scene.pending ?? scene.result?.version;
  if (at === undefined) return toast("There is no version to link to.");
  // To another user, a list view's name would mean their own view.
  const view = cluster.views.find(({ name }) => name === place.view)?.id ?? place.view;
  const link = formatPlace({ ...place, view, at, cluster: cluster.id.slice(0, LINKED_ID_LENGTH) });
  const url = new URL(link, location.href).href;
  try {
    await navigator.clipboard.writeText(url);
    toast("Copied a link to this version.");
  } catch {
    toast(`The browser would not copy it: ${url}`);
  }
}
