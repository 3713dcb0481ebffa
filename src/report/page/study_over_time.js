
// A study's metrics over virtual time, with the events marked.

// A stretch with no figure breaks the line.
function withGaps(points, bin) {
  return points.flatMap((point, index) => [
    ...(index > 0 && point.bin > points[index - 1].bin + 1 ? [{ x: startOfBin(point.bin - 0.5, bin), y: null }] : []),
    { ...point, x: startOfBin(point.bin + 0.5, bin) },
  ]);
}

// With two runs, an interval is 13 times as wide as their difference.
const fewestRunsForBand = 3;

// The runs with no sample in a bin may be the worst, so a mean that lacks some is set apart, and has no band.
function meanDatasets(label, means, runCount, bin, index) {
  const colour = palette[index % palette.length];
  const line = (part) => withGaps(means.map(([bin, mean, margin, count]) => ({
    bin, count, isPartial: count < runCount,
    y: withInterval({ mean, margin: count === runCount && count >= fewestRunsForBand ? margin : null })[part],
  })), bin);
  const points = line("mean");
  const edge = { borderWidth: 0, pointRadius: 0, pointHitRadius: 0, backgroundColor: `${colour}22` };
  return [
    { label, data: points, runCount, borderColor: colour, backgroundColor: colour, borderWidth: 2, borderDash: dashesOf(index), inLegend: true,
      pointRadius: points.map(({ isPartial }) => (isPartial ? 3 : 1.5)), pointBorderWidth: 1.2,
      pointBackgroundColor: points.map(({ isPartial }) => (isPartial ? "#fff" : colour)),
      segment: { borderColor: ({ p0DataIndex, p1DataIndex }) => (points[p0DataIndex].isPartial || points[p1DataIndex].isPartial ? `${colour}55` : undefined) } },
    { label: `${label}, low`, data: line("low"), ...edge },
    { label: `${label}, high`, data: line("high"), fill: "-1", ...edge },
  ];
}

// Events of one kind in one bin are one mark, which knows what share of the runs have it.
function marksOf(runs, bin) {
  const events = runs.flatMap((run) => run.events.map((event) => ({ ...event, run }))).sort((a, b) => a.at - b.at);
  return [...groupBy(events, ({ at }) => Math.floor(at / bin + 1e-9)).values()].map((together) => ({
    at: together[0].at, label: [...new Set(together.map(({ action }) => action))].join(", "),
    share: new Set(together.map(({ run }) => run)).size / runs.length,
  }));
}

function overTimeCards({ charts, runs, is_aligned }) {
  const groups = [...new Set(runs.map(({ group }) => group))];
  const nameOf = (group) => nameOfGroup(data.groups[group], null, "all runs");
  const menu = (id, names) => element("select", { id, "aria-label": id, change: () => redraw() }, names.map((name) => element("option", {}, name)));
  const chartMenu = menu("history", charts.map(({ title }) => title));
  const groupMenu = menu("group", ["every group's mean", ...groups.map((group) => `${nameOf(group)}, run by run`)]);
  const canvas = element("canvas", { role: "img", "aria-label": "Over time" });
  const [about, eventTable] = [note(""), element("div", { id: "events" })];
  const xName = is_aligned ? "virtual time from each run's first event (s)" : "virtual time (s)";
  let log = false;

  const redraw = () => {
    const { quantity, bin, means, lines } = charts[chartMenu.selectedIndex];
    const chosen = groupMenu.selectedIndex === 0 ? groups : [groups[groupMenu.selectedIndex - 1]];
    const shownRuns = runs.filter(({ group }) => chosen.includes(group));
    const singles = groupMenu.selectedIndex === 0 ? [] : shownRuns.map((run) => ({
      label: run.folder, data: withGaps(lines[runs.indexOf(run)].map(([bin, y]) => ({ bin, y })), bin), borderColor: "#7c879788", borderWidth: 1, pointRadius: 0,
    }));
    const runCountOf = (group) => runs.filter((run) => run.group === group).length;
    const datasets = [...chosen.flatMap((group) => meanDatasets(nameOf(group), means[group], runCountOf(group), bin, groups.indexOf(group))), ...singles];
    // A wide interval would flatten the rest.
    const values = datasets.filter(({ borderWidth }) => borderWidth > 0).flatMap(({ data }) => data.map(({ y }) => y)).filter((y) => y !== null && (!log || y > 0));
    const [least, most] = [Math.min(...values), Math.max(...values)];
    const range = log ? { min: least / 1.5, max: most * 1.5 } : { min: Math.min(least * 1.2, 0), max: Math.max(most * 1.2, 0) || 1 };
    const axis = valueAxis(log, asFigure);
    Chart.getChart(canvas)?.destroy();
    new Chart(canvas, {
      type: "line", data: { datasets }, plugins: [eventMarks(marksOf(shownRuns, bin))],
      options: {
        maintainAspectRatio: false,
        layout: { padding: { top: 16 } },
        scales: { x: { type: "linear", title: { display: true, text: xName } },
                  y: { ...axis, ...range, ticks: { ...axis.ticks, includeBounds: false }, title: { display: true, text: `${quantity}, in each ${asDuration(bin)}` } } },
        plugins: { legend: legendOfLines(chosen.length > 1),
                   tooltip: { callbacks: { afterLabel: ({ raw, dataset }) => (raw.isPartial ? `from ${raw.count} of ${dataset.runCount} runs` : "") } } },
      },
    });
    about.textContent = `The metric's samples in each ${asDuration(bin)} of the whole run, whatever its since and until are. ` +
      `A line is the mean over the seeds, with a band for its 95% interval if there are ${fewestRunsForBand} or more.` +
      (datasets.some(({ data }) => data.some(({ isPartial }) => isPartial))
        ? " At a hollow point, some runs have no sample, as in an outage: the mean leaves them out, and has no band." : "") +
      " Dashed lines are events, and faint ones happened there in only some runs." +
      (runs.length < completed.length ? ` It is drawn from ${asCount(runs.length)} of the ${counted(completed.length, "run")}: the first 10 of each of the first 12 groups.` : "");
    const [{ folder, events, event_count }] = shownRuns;
    eventTable.replaceChildren(note(`Those of ${folder}${event_count > events.length ? `: the first ${events.length} of ${asCount(event_count)}` : ""}.`),
      table([["#time", ({ at }) => asInstant(at)], ["event", ({ text }) => text]], events));
  };
  const saveCsv = () => {
    const { title, bin, means } = charts[chartMenu.selectedIndex];
    const rows = groups.flatMap((group) => means[group].map(([index, mean, margin, count]) =>
      [csvField(nameOf(group)), startOfBin(index, bin), ...Object.values(withInterval({ mean, margin })), count].join(",")));
    save(`${title}.csv`, `data:text/csv;charset=utf-8,${encodeURIComponent(["group,seconds,mean,low,high,runs", ...rows, ""].join("\n"))}`);
  };
  queueMicrotask(redraw);
  const tools = [chartMenu, groupMenu, axisButton((isLog) => { log = isLog; redraw(); }), button("CSV", saveCsv), button("PNG", () => save("over-time.png", canvas.toDataURL()))];
  return [card({ title: "Over time", wide: true, tools }, about, element("div", { class: "plot tall" }, canvas)),
          runs.some(({ events }) => events.length > 0) && card({ title: "Events", wide: true }, eventTable)];
}
