# PostgreSQL with a streaming replica 5 ms away. pgbench loads the primary; then the client checks that the books
# balance, and that the replica holds the same.
#
#   ./simclock run examples/postgresql/replica.yaml --out out
#   cat out/guests/client/stdout
duration: 120s

network:
  routers: [east, west]
  links:
    - {between: [east, west], latency: 5ms}

guests:
  primary:
    at: east
    run: ./primary.sh
    expect: running
  replica:
    at: west
    run: ./replica.sh primary
    expect: running
  client:
    at: east
    run: ./bench.sh primary replica
