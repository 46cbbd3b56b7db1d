/** The two clocks may drift apart by this much between two readings, or be rounded so. */
const SLACK_MS = 250;

let lead = Date.now() - performance.now();
let slept = 0;

/**
 * Milliseconds that never go back, and run on while the machine sleeps. `performance.now()` may
 * not, and then only the wall clock shows it. If that was merely set forward, results are taken for
 * late until a publisher has told the time again.
 */
export function steadyNow() {
  const now = performance.now();
  const gained = Date.now() - now - lead;
  lead += gained;
  if (gained > SLACK_MS) slept += gained;
  return now + slept;
}
