
// What guests used of their cores, disks and memory.

const asNumber = (value) => String(Number(value.toPrecision(3)));
// `scale` turns what adds up in a second into the chart's unit. A level has none.
const usageCharts = [
  { key: "cpu_ns", title: "CPU use", about: "Cores that were busy.", scale: 1e-9, format: asNumber },
  { key: "run_queue_ns", title: "Run queue", about: "Threads that waited for a core.", scale: 1e-9, format: asNumber },
  { key: "disk_busy_ns", title: "Disk use", about: "Share of the time with a request under way.", scale: 1e-9, format: asPercent },
  { key: "disk_wait_ns", title: "Waits for the disk", about: "Threads that waited for it.", scale: 1e-9, format: asNumber },
  { key: "disk_queue_ns", title: "Disk queue", about: "Requests under way.", scale: 1e-9, format: asNumber },
  { key: "disk_written_bytes", title: "Disk writes", about: "Bytes a second.", scale: 1, format: metric("B/s") },
  { key: "memory_bytes", title: "Memory", about: "Held by processes, and by files in memory.", format: asBytes },
  { key: "cache_bytes", title: "Page cache", about: "Files' pages in memory.", format: asBytes },
];

function usagePoints(series, { key, scale }) {
  const { bin } = data.guest_usage;
  const values = series[key].map((value) => value / series.guests);
  return scale ? perSecond(bin, values, scale) : overBins(bin, values);
}

// Those that have any of it, from the one with the most.
function guestsByUse(key) {
  const { guests, totals } = data.guest_usage;
  const byName = new Map(data.run.guests.map(([name], id) => [name, totals[key][id]]));
  return guests.filter(({ name }) => byName.get(name) > 0).sort((a, b) => byName.get(b.name) - byName.get(a.name));
}

function usageSection({ bin, guests, groups }) {
  const views = [
    ["The guests that used most", ({ key }) => guestsByUse(key).slice(0, palette.length)],
    ...(groups.some((group) => group.guests > 1) ? [["The mean of each large group", () => groups]] : []),
    ...guests.map((guest) => [guest.name, () => [guest]]),
  ];
  const charts = element("div", { class: "grid wide" });
  const show = () => {
    charts.querySelectorAll("canvas").forEach((canvas) => Chart.getChart(canvas).destroy());
    charts.replaceChildren(...usageCharts.filter(({ key }) => guestsByUse(key).length > 0).map((chart) => chartCard({
      ...chart, stepped: true,
      series: views[choice.selectedIndex][1](chart).map((each) => ({ label: each.name, named: true, points: usagePoints(each, chart) })),
    })));
  };
  const choice = element("select", { id: "whose", change: show }, views.map(([name]) => element("option", {}, name)));
  show();
  return [
    element("p", { class: "note wide" }, choice, ` Means over ${asDuration(bin)}. `, element("code", {}, "simclock trace --format usage"),
      " has every guest, and ", element("code", {}, "simclock profile"), " names the functions."),
    charts,
  ];
}
