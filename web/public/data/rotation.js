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
