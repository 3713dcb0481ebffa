# Light guests that ping each other at random, in sites round a few hubs. benchmarks/growth.py runs it.
duration: 1h
vars: {guests: 1000, per_site: 100, hubs: 8, reach: 500us, seconds: 2}
network:
  link: {bandwidth: 100Gbps}
  routers:
    centre: {}
    hub: {count: "{{hubs}}"}
  fabrics:
    site: {count: "{{guests / per_site}}", fat_tree: 4}
  links:
    - {count: "{{guests / per_site}}", between: ["site{{index}}", "hub{{index * hubs / count}}"], latency: "{{reach}}"}
    - {count: "{{hubs}}", between: ["hub{{index}}", centre], latency: 5ms}
guests:
  pinger:
    count: "{{guests}}"
    at: "site{{index / per_site}}"
    run: "bin/pinger {{index}} {{count}} {{seconds}}"
