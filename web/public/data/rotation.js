// Which publisher a link tries next. The links keep to different zones, so that one zone can go.

/**
 * Each publisher's zone, in the order of originsOf().
 * @param {Pick<import("./types.js").Cluster, "publisher" | "publishers" | "zones">} cluster
 */
export function zonesOf({ publisher, publishers, zones }) {
  const all = publishers.map((_, rank) => zones?.[rank] ?? "");
  const home = publishers.indexOf(publisher);
  return [all[home], ...all.filter((_, rank) => rank !== home)];
}

/**
 * The next after `last` that no other link has. One in the zone of a taken one is passed over,
 * until the link has failed as often in a row as there are publishers elsewhere.
 * @param {string[]} zones
 * @param {number} last
 * @param {number[]} taken
 * @param {number} failures
 */
export function nextPublisher(zones, last, taken, failures) {
  const inTurn = zones.map((_, step) => (last + step + 1) % zones.length);
  const free = inTurn.filter((next) => !taken.includes(next));
  const elsewhere = free.filter((next) => taken.every((other) => zones[other] !== zones[next]));
  return failures >= elsewhere.length ? free[0] : elsewhere[0];
}

/** @param {string} text @param {number} start FNV-1a. */
function hashOf(text, start = 2166136261) {
  const step = (/** @type {number} */ hash, /** @type {number} */ byte) =>
    Math.imul(hash ^ byte, 16777619) >>> 0;
  return new TextEncoder().encode(text).reduce(step, start);
}

/**
 * Where the second link starts. A list view's screens gather on the publishers that rank first for
 * it, so that the others need not hear the view.
 * @param {Pick<import("./types.js").Cluster, "publisher" | "publishers" | "zones">} cluster
 * @param {string | null} listView Null for a view of the whole market.
 */
export function secondPublisher(cluster, listView) {
  const zones = zonesOf(cluster);
  if (listView === null) return nextPublisher(zones, 0, [0], 0);
  const name = listView.split("@")[0];
  const others = cluster.publishers.filter((other) => other !== cluster.publisher);
  const ranked = others.map((origin, index) => {
    const address = origin.replace(/^\w+:\/\//, "");
    const rank = hashOf(name, hashOf(address, hashOf(name, hashOf(address))));
    return { place: index + 1, rank };
  });
  const order = ranked.sort((a, b) => a.rank - b.rank).map(({ place }) => place);
  return order.find((place) => zones[place] !== zones[0]) ?? order[0];
}

/**
 * The publishers that a `move` message names, by their places in originsOf().
 * @param {Pick<import("./types.js").Cluster, "publisher" | "publishers">} cluster
 * @param {string[]} addresses Each is a host and a port.
 */
export function placesOf({ publisher, publishers }, addresses) {
  const origins = [publisher, ...publishers.filter((other) => other !== publisher)];
  const { protocol } = new URL(publisher);
  const hosts = origins.map((origin) => new URL(origin).host);
  const places = addresses.map((address) => hosts.indexOf(new URL(`${protocol}//${address}`).host));
  return places.filter((place) => place >= 0);
}

/**
 * Where a link goes that its publisher has sent to the advised: the first that is not taken, and is
 * not in the zone of a taken one unless its own is too. Null if the link stays.
 * @param {string[]} zones
 * @param {number} own
 * @param {number[]} taken
 * @param {number[]} advised
 */
export function advisedPublisher(zones, own, taken, advised) {
  const barred = taken.map((other) => zones[other]).filter((zone) => zone !== zones[own]);
  const free = advised.filter((next) => next !== own && !taken.includes(next));
  return free.find((next) => !barred.includes(zones[next])) ?? null;
}
