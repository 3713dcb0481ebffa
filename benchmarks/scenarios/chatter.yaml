# Light guests in sites of ten, 50 ms apart, that talk to the next site. It is for commits.py, which sets `program`.
duration: 1000h
vars: {guests: 600, period_ms: 50, program: chatter}

network:
  link: {bandwidth: 100Gbps}
  routers: {hub: {}}
  fabrics:
    site: {count: "{{guests / 10}}", fat_tree: 2}
  links:
    - {count: "{{guests / 10}}", between: ["site{{index}}", hub], latency: 25ms}

guests:
  node:
    count: "{{guests}}"
    at: "site{{index / 10}}"
    run: "{{program}} {{(index + 10) % count}} {{period_ms}}"
    expect: running
