# A Redis server and a client, 5 ms apart. The client's pings take 10 ms, however fast the machine is.
duration: 10s

network:
  routers: [west, east]
  links:
    - {between: [west, east], latency: 5ms, bandwidth: 1Gbps}

guests:
  server:
    at: west
    run: redis-server --save '' --protected-mode no
    expect: running
  client:
    at: east
    run:
      - {command: redis-cli -h server set greeting hello, start: 1s}
      - {command: redis-cli -h server get greeting, start: 2s}
      - {command: redis-benchmark -h server -t ping_mbulk -c 1 -n 100 --csv, start: 3s}
