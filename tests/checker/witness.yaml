# The checker's workload. For more hosts, set vars.sites to twice their number or more.
#
# The network is a tree, so each packet has one path. Its backbone is faster than all the access links of a site together,
# so that a probe's datagram hardly waits there.
duration: 5s
trace: full
vars: {sites: 6, witness: ../../build/tests/checker/witness}
network:
  routers: [hub, {site: {count: "{{sites}}"}}]
  links:
    - {count: "{{sites}}", between: [hub, "site{{index}}"], latency: "{{500 + index % 5 * 250}}us", bandwidth: 100Gbps, loss: 0.1%}
guests:
  probe:
    count: "{{sites}}"
    at: "site{{index}}"
    cpu: free      # it is the instrument, so its own computing may not blur what it measures
    run: "{{witness}} probe probe{{(index + 1) % count}}"
    expect: running
  server:
    count: "{{sites}}"
    at: "site{{index}}"
    access: {bandwidth: 1Gbps}
    run: "{{witness}} server"
    expect: running
  client:
    count: "{{sites}}"
    at: "site{{(index + sites / 2) % sites}}"
    access: {bandwidth: 1Gbps}
    start: 10ms
    run: "{{witness}} client {{index}} {{server.count}}"
    expect: running
