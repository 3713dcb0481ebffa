
// The first screen: what happened in the experiment.

const checks = Object.entries(data.summary.checks ?? {}).sort(([, a], [, b]) => a.passed - b.passed);

function checksBanner() {
  const mostShown = 6;
  const unheard = checks.filter(([, { inconclusive }]) => inconclusive).length;
  const failed = checks.filter(([, { passed }]) => !passed).length - unheard;
  return element("div", { class: `verdict ${data.summary.verdict === "passed" ? "good" : "bad"}`, id: "checks" },
    element("strong", {}, failed ? `The experiment failed ${failed} of ${counted(checks.length, "check")}`
      : data.summary.verdict === "inconclusive" ? `The experiment is inconclusive in ${unheard} of ${counted(checks.length, "check")}`
      : data.summary.verdict !== "passed" ? "The experiment failed, since its run did not complete"
        : `The experiment passed ${counted(checks.length, "check")}`),
    checks.slice(0, Math.max(mostShown, failed + unheard)).map(([name, { passed, inconclusive, detail }]) =>
      element("p", { class: "check" }, badge(passed ? "good" : "bad", passed ? "passed" : inconclusive ? "inconclusive" : "failed"), ` ${name}`, detail && `: ${detail}`)));
}

// The stretch of bins around the highest, in which the value stays above half of that.
function peakOf(points, bin) {
  let first = points.reduce((best, { y }, index) => (y > points[best].y ? index : best), 0);
  let last = first;
  const peak = points[first].y;
  while (points[first - 1]?.y > peak / 2) first--;
  while (points[last + 1]?.y > peak / 2) last++;
  const [from, until] = [points[first].x, Number(Math.min(points[last].x + bin, data.run.shown).toFixed(9))];
  return { peak, during: `${asInstant(from)} to ${asInstant(until)}`, flags: `--from ${from}s --until ${until}s` };
}

// Each is [subject, what it did, when, a command that tells more].
function strains() {
  const ofGuests = [
    ["cpu_ns", 0.8, (peak) => `kept ${asNumber(peak)} cores busy`, ""],
    ["run_queue_ns", 0.2, (peak) => `had ${asNumber(peak)} threads waiting for a core`, " --off-cpu"],
    ["disk_wait_ns", 0.2, (peak) => `had ${asNumber(peak)} threads waiting for the disk`, " --off-cpu"],
  ].flatMap(([key, least, words, flag]) => (data.guest_usage ? guestsByUse(key) : [])
    .map((guest) => ({ ...guest, ...peakOf(usagePoints(guest, { key, scale: 1e-9 }), data.guest_usage.bin) }))
    .filter(({ peak }) => peak >= least).slice(0, 2)
    .map(({ name, peak, during, flags }) => [name, words(peak), during, `profile DIR ${name} ${flags}${flag}`]));
  const ofLinks = (data.links?.busiest ?? []).filter((port) => port.peak_use >= 0.8).slice(0, 2).map(({ port, from, to, drops }) => {
    const { peak, during, flags } = peakOf(overBins(data.links.bin, data.links.series[port].use), data.links.bin);
    return [`${from} → ${to}`, `was ${asPercent(peak)} full, with ${counted(drops, "drop")} in all`, during, `trace DIR --format hops ${flags}`];
  });
  return [...ofGuests, ...ofLinks];
}

function strainsCard(wide) {
  const rows = strains();
  return card({ title: "What was under strain", wide }, rows.length === 0 ? note(data.guest_usage ? "Nothing stood out." : "No link stood out. The release that made this run kept no figures on CPUs and disks.")
    : table([
    ["at its peak", ([subject, words, , command]) => [`${subject} ${words}`, element("p", { class: "note" }, element("code", {}, `simclock ${command}`))]],
    ["#when", ([, , during]) => during],
  ], rows));
}

function eventsCard() {
  return card({ title: "The scenario's events, numbered as on the charts" }, element("div", { id: "events" },
    table([["#", ([index]) => String(index + 1)], ["#virtual time", ([, { at }]) => asInstant(at)], ["event", ([, { text }]) => text]],
      [...data.events.entries()])));
}

const asFigure = (value) => value.toLocaleString("en", { maximumSignificantDigits: 10 });

// One number is no history, and has its tile already.
function metricCharts() {
  return Object.entries(data.metrics?.series ?? {}).filter(([, points]) => points.length > 1).map(([name, points], index, all) => chartCard({
    dotted: true, mayBeLog: true, wide: index % 2 === 0 && index === all.length - 1,
    title: name, about: `The scenario's metric, taken over each ${asDuration(data.metrics.bin)} that has a line for it.`, format: asFigure,
    series: [{ label: name, points: points.map(([bin, y]) => ({ x: Number((bin * data.metrics.bin).toPrecision(12)), y })) }],
  }));
}

function outcomeSection() {
  const metrics = Object.entries(data.summary.metrics ?? {});
  const hasEvents = data.events?.length > 0;
  return [
    checks.length > 0 && checksBanner(),
    verdict(),
    metrics.length > 0 && element("div", { class: "tiles", id: "metrics" },
      metrics.map(([name, value]) => tile(name, value === null ? "none" : asFigure(value)))),
    tiles(),
    data.map && strainsCard(!hasEvents),
    hasEvents && eventsCard(),
    ...metricCharts(),
  ];
}
