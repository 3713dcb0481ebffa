# iperf3 through a 100 Mbit/s link: TCP each way, then UDP at twice what the link carries.
#
#   ./simclock run examples/iperf3/bottleneck.yaml --out out
#   cat out/guests/client/stdout
duration: 30s

network:
  routers: [west, east]
  links:
    - {between: [west, east], bandwidth: 100Mbps, latency: 5ms, queue: 128KB}

guests:
  server:
    at: west
    run: iperf3 --server
    expect: running
  client:
    at: east
    run:
      - {command: iperf3 --client server --time 5 --title up, start: 1s}
      - {command: iperf3 --client server --time 5 --title down --reverse --parallel 4, start: 8s}
      - {command: iperf3 --client server --time 2 --title udp --udp --bitrate 200M, start: 15s}
