
// The other sections, and the page itself.

function trafficSection({ bin, packets, bytes, drops, round_trips: roundTrips }) {
  const perBin = `in bins of ${asDuration(bin)}`;
  const causes = Object.entries(drops);
  return [
    chartCard({
      title: "Round trips", format: asDuration, mayBeLog: true,
      about: "Time in the network of a packet and of the one that it answers, queues included.",
      series: [["median", "p50"], ["99th percentile", "p99"], ["least", "min"], ["most", "max"]]
        .map(([label, key]) => ({ label, points: overBins(bin, roundTrips[key]) })),
    }),
    chartCard({
      title: "Throughput", about: `IP bytes delivered to all guests, ${perBin}.`, format: asBitRate, filled: true, stepped: true, mayBeLog: true,
      series: [{ label: "bit/s", points: perSecond(bin, bytes, 8) }],
    }),
    chartCard({
      title: "Packets a second", about: `Delivered to all guests, ${perBin}.`, format: asRounded, filled: true, stepped: true, mayBeLog: true,
      series: [{ label: "packets/s", points: perSecond(bin, packets) }],
    }),
    causes.length === 0 ? card({ title: "Drops" }, note("No packet was dropped.")) : chartCard({
      title: "Drops", about: `Packets by cause and time of sending, ${perBin}.`, format: asRounded, filled: true, stepped: true,
      series: causes.map(([label, counts]) => ({ label, named: true, points: overBins(bin, counts) })),
    }),
  ];
}

function linksSection({ bin, series, busiest, deepest, lossiest, has_background }) {
  const name = ({ from, to }) => `${from} → ${to}`;
  const overTime = (ports, key) => ports.filter(({ port }) => series[port]).slice(0, 5)
    .map((port) => ({ label: name(port), named: true, points: overBins(bin, series[port.port][key]) }));
  const columns = {
    port: ["link", name],
    bandwidth: ["#first bandwidth", (port) => asBitRate(port.bandwidth)],
    use: ["#peak use", (port) => asPercent(port.peak_use)],
    bytes: ["#carried", (port) => asBytes(port.bytes)],
    queue: ["#peak queue", (port) => asBytes(port.peak_queue)],
    wait: ["#peak wait", (port) => asDuration(port.peak_wait)],
    drops: ["#drops", (port) => asCount(port.drops)],
  };
  const portCard = (title, ports, keys, wide) => card({ title, wide },
    ports.length ? table(keys.map((key) => columns[key]), ports) : note("None."));
  return [
    busiest.length > 0 && chartCard({
      title: "Use of the busiest links", about: "Share of the bandwidth over 100 ms, or over longer where it is under 2%.", format: asPercent, stepped: true,
      series: overTime(busiest, "use"),
    }),
    deepest.length > 0 && chartCard({
      title: "The deepest queues", about: "The most bytes waiting. Small queues on quiet links show late, or at the end.",
      format: asBytes, stepped: true, series: overTime(deepest, "queue"),
    }),
    portCard("Busiest links", busiest, ["port", "bandwidth", "use", "bytes"]),
    portCard("Deepest queues", deepest, ["port", "queue", "wait", "drops"]),
    lossiest.length > 0 && portCard("Where packets were dropped", lossiest, ["port", "bandwidth", "use", "queue", "drops"], true),
    has_background && element("p", { class: "note wide" }, "Use includes background traffic, at the rate that the scenario gives it. ",
      "Bytes and drops are the guests' alone, and a queue is seen only when a guest's packet joins it."),
    element("p", { class: "note wide" }, "links.csv, beside this page, has these totals for every link. ",
      element("code", {}, "simclock trace --format links"), " has them over time."),
  ];
}

function paceSection({ bin, slowdown, moments, held_by: heldBy }) {
  const wall = moments.at(-1)[0];
  const overWall = (label, column) => ({ label, points: moments.map((moment) => ({ x: moment[0], y: moment[column] })) });
  const culprits = (kind) => {
    const rows = Object.entries(heldBy[kind] ?? {}).sort((a, b) => b[1] - a[1]).slice(0, 10);
    return card({ title: `Which ${kind}s held the clock back` }, rows.length === 0 ? note(`No ${kind} stood out.`) : table([
      [kind, ([name]) => name], ["#wall time", ([, seconds]) => asDuration(seconds)], ["#share", ([, seconds]) => asPercent(seconds / wall)],
    ], rows));
  };
  return [
    chartCard({
      title: "Slowdown", about: "Wall seconds for each virtual second. It changes no result.", mayBeLog: true, stepped: true,
      format: (value) => `${Number(value.toPrecision(3))}×`, series: [{ label: "slowdown", points: overBins(bin, slowdown) }],
    }),
    chartCard({
      title: "Progress", about: "Virtual time over wall time. It is level while the run starts, stalls or recovers.",
      format: asDuration, overWallTime: true,
      series: [overWall("reached", 1), ...(moments.at(-1)[2] > 0 ? [overWall("saved", 2)] : [])],
    }),
    culprits("cause"),
    culprits("host"),
    culprits("guest"),
  ];
}

function guestsSection() {
  const mostRows = 300;
  const usage = new Map(data.usage.guests?.map((guest) => [guest.name, [guest.system_calls, guest.real_cpu_seconds]]));
  const inNanoseconds = (value) => asDuration(value / 1e9);
  const used = !data.guest_usage ? [] : [["#CPU", inNanoseconds, "cpu_ns"], ["#run queue", inNanoseconds, "run_queue_ns"],
    ["#disk wait", inNanoseconds, "disk_wait_ns"], ["#peak memory", (value) => (value < 0 ? "" : asBytes(value)), "memory_bytes"]];
  const guests = data.run.guests.map(([name, address], id) => ({ id, name, address,
    figures: [...used.map(([, , key]) => data.guest_usage.totals[key][id]), ...(data.traffic?.guests[id] ?? []), ...(usage.get(name) ?? [0, 0])] }));
  const figures = [
    ...used,
    ...(data.traffic ? [["#packets out", asCount], ["#sent", asBytes], ["#packets in", asCount], ["#received", asBytes], ["#lost", asCount]] : []),
    ...(usage.size > 0 ? [["#system calls", asCount], ["#real CPU", asDuration]] : []),
  ];
  const columns = [["guest", ({ name }) => name], ["address", ({ address }) => address],
    ...figures.map(([heading, format], index) => [heading, (guest) => format(guest.figures[index])])];
  const [list, output] = [element("div"), element("div", { id: "output" })];
  const search = element("input", { type: "search", placeholder: "Find a guest", input: () => showList() });
  let sortColumn = 0;

  const showOutput = ({ id, name }) => {
    const lines = data.output[id].map(([at, stream, text]) => element("div", { class: stream }, `${at.toFixed(6)}  ${text}`));
    output.replaceChildren(note(lines.length ? `The last that ${name} printed, with virtual times:` : `${name} printed nothing.`),
      lines.length ? element("pre", {}, lines) : "");
  };
  const showList = () => {
    const rows = guests.filter(({ name }) => name.includes(search.value));
    if (sortColumn >= 2) rows.sort((a, b) => b.figures[sortColumn - 2] - a.figures[sortColumn - 2]);
    list.replaceChildren(table(columns, rows.slice(0, mostRows), {
      rowAttributes: (guest) => ({ class: "clickable", click: () => showOutput(guest) }),
      headingAttributes: (index) => ({ style: "cursor: pointer", click: () => { sortColumn = index; showList(); } }),
    }), rows.length > mostRows ? note(`The first ${mostRows} of ${asCount(rows.length)}.`) : "");
  };
  showList();
  showOutput(guests.find(({ id }) => data.output[id].length > 0) ?? guests[0]);
  return [card({ title: counted(guests.length, "guest"), wide: true, tools: [search] },
    note("Click a heading to sort, or a guest for its output."), list), card({ title: "Output", wide: true }, output)];
}

function runSections() {
  const untraced = data.map && [note("This run has trace: off, so it kept no figures on packets or links.")];
  return [
    ["Outcome", outcomeSection()],
    ["Usage", data.guest_usage && usageSection(data.guest_usage)],
    ["Traffic", data.traffic ? trafficSection(data.traffic) : untraced],
    ["Links", data.links && linksSection(data.links)],
    ["Trust", trustSection()],
    ["Speed", data.pace && paceSection(data.pace)],
    ["Topology", data.map && [mapCard(data.map)]],
    ["Guests", data.output && guestsSection()],
  ];
}

drawPage(`simclock report: ${data.run.name}`, runSections());
