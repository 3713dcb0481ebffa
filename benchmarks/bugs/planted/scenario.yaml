# The run of every planted bug. `search` builds the program and sets the variables.
duration: 20s
vars: {mode: buggy, servers: 1, cores: 1}

guests:
  db:
    count: "{{servers}}"
    access: {latency: 100us}
    cpu: {cores: "{{cores}}"}
    run: ./store server {{mode}} {{index}}
    expect: running
  client: {start: 100ms, run: ./store client 10}

faults: auto

metrics:
  operations: {from: client, match: "operations=([0-9]+)"}
  wrong: {from: client, match: "wrong=([0-9]+)"}

checks:
  nothing-wrong: {metric: wrong, at_most: 0}
  some-progress: {metric: operations, at_least: 50}
