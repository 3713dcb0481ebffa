# What one core does in the Corvid experiment, without Redis: 40 guests with 333 connections each, of which each is
# used three times a second. Run it with --cores 1.
duration: 60s

vars: {connections: 333, rate: 1000, seconds: 10}

guests:
  peer:
    count: 40
    access: {latency: 500us}
    run: bin/connections peer{{(index + 1) % count}} {{connections}} {{rate}} {{seconds}}
