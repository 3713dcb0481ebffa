
// Whether the results can be trusted.

const findings = Object.fromEntries(data.audit.map((finding) => [finding.key, finding]));
const recoveries = data.summary.recoveries ?? [];
const warnings = data.summary.warnings ?? [];
const failedChecks = data.audit.filter(({ problems }) => problems > 0);

function verdict() {
  const { status = "unknown", reason } = data.summary;
  const upTo = `The records up to ${asInstant(data.run.shown)} pass the audit, and nothing later is shown.`;
  let [tone, headline, detail] = ["good", "These results can be trusted", "The run completed, and its records pass the audit."];
  if (failedChecks.length > 0) {
    [tone, headline, detail] = ["bad", "Do not trust these results", `The records fail ${counted(failedChecks.length, "check")} of the audit.`];
  } else if (status === "running") {
    [tone, headline, detail] = ["doubt", "The run has not ended", upTo];
  } else if (status !== "completed") {
    [tone, headline, detail] = [status === "failed" ? "bad" : "doubt", status === "failed" ? "The run failed" : `The run was ${status}`, upTo];
  } else if (warnings.length > 0) {
    [tone, headline] = ["doubt", `The promises held, with ${counted(warnings.length, "warning")} to read`];
  }
  return element("div", { class: `verdict ${tone}`, id: "verdict" },
    element("strong", {}, headline), status !== "completed" && reason && element("p", {}, reason), element("p", {}, detail));
}

// [tone, word, detail] for a promise that rests on these checks.
function resting(keys, otherwise) {
  const failed = keys.map((key) => findings[key]).find(({ problems }) => problems > 0);
  if (failed) return ["bad", "broken", failed.examples[0]];
  return findings.whole.problems > 0 ? ["neutral", "unknown", "The records are damaged."] : otherwise;
}

function promises() {
  const { lateness, window, measured_cpu: measured } = data.run;
  const held = (detail) => ["good", "held", detail];
  const lost = recoveries.length;
  return [
    ["No clock passes its horizon or goes backward", resting(["clocks", "order"], findings.clocks.not_checked
      ? ["good", "enforced", "The workers check every grant, and stop the run on a breach. To audit grants too, use trace: full."]
      : held("Every grant was audited."))],
    ["No packet is early, or more than a window late", resting(["not_early", "not_late", "fates"],
      held(lateness[1] === 0 ? "Every packet arrived on its nanosecond."
        : `Lateness ran from ${asDuration(lateness[0])} to ${asDuration(lateness[1])}, and the window is ${asDuration(window)}.`))],
    ["Saved records are on two hosts", resting(["whole"], data.summary.copies >= 2
      ? held(`Saved until ${asInstant((data.summary.saved_until_ns ?? 0) / 1e9)}.`)
      : ["neutral", "one copy", "With one host, results are written but do not count as saved."])],
    ["A host's failure stops time, and distorts nothing", resting(["whole", "summary"],
      held(lost ? `${counted(lost, "recovery", "recoveries")} from a checkpoint.` : "No recovery was needed."))],
    ["Timing does not depend on wall-clock speed", resting(["not_early", "not_late", "clocks"], measured
      ? ["doubt", "measured", `Real CPU time is charged to ${counted(measured, "guest")}, so another run will differ.`]
      : held("Guests saw only virtual time, and no real CPU time was charged."))],
  ];
}

const tile = (name, value, detail) =>
  element("div", { class: "card" }, note(name), element("strong", {}, value), detail && note(detail));

function tiles() {
  const { run, summary, traffic } = data;
  const roundTrip = traffic?.round_trip;
  return element("div", { class: "tiles" },
    tile("Virtual time", asDuration(run.shown), `seed ${run.seed}`),
    summary.wall_seconds > 0 && tile("Wall time", asDuration(summary.wall_seconds), `slowdown ${Number((summary.slowdown ?? 0).toPrecision(3))}`),
    tile("Guests", asCount(run.guests.length), summary.hosts > 0 && `on ${counted(summary.hosts, "host")}`),
    tile("Packets", asRounded(run.sent), `${asCount(run.dropped)} dropped`),
    roundTrip?.p50 && tile("Median round trip", asDuration(roundTrip.p50), `p99 ${asDuration(roundTrip.p99)}`),
    tile("Most lateness", asDuration(run.lateness[1]), `window ${asDuration(run.window)}`),
    summary.tcp && tile("TCP retransmits", asCount(summary.tcp.retransmits), counted(summary.tcp.timeouts, "timeout")));
}

function auditCard() {
  const outcome = ({ problems, not_checked: why }) =>
    problems ? badge("bad", "failed") : why ? badge("neutral", "skipped") : badge("good", "ok");
  const words = ({ claim, problems, examples, not_checked: why }) =>
    [claim, ...(problems ? examples : why ? [why] : []).map(note), problems > examples.length && note(`and ${asCount(problems - examples.length)} more`)];
  return card({ title: "The audit" }, table([["", outcome], ["check", words]], data.audit),
    element("p", { class: "note" }, "Digest ", element("code", {}, data.run.digest)));
}

function trustSection() {
  const nanoseconds = (value) => asInstant(value / 1e9);
  return [
    card({ title: "The promises" }, table([
      ["", ([, [tone, word]]) => badge(tone, word)], ["promise", ([promise, [, , detail]]) => [promise, note(detail)]],
    ], promises())),
    auditCard(),
    warnings.length > 0 && card({ title: "Warnings", wide: true },
      element("ul", { class: "scroll" }, warnings.map((warning) => element("li", {}, warning)))),
    recoveries.length > 0 && card({ title: "Recoveries", wide: true }, table([
      ["lost", (row) => row.lost], ["cause", (row) => row.cause], ["#at", (row) => nanoseconds(row.at_ns)],
      ["#resumed from", (row) => nanoseconds(row.resumed_from_ns)], ["#wall time lost", (row) => asDuration(row.wall_seconds)],
    ], recoveries)),
  ];
}
