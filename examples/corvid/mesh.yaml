# corvid-mesh: a Redis Cluster in one data centre, in which every node talks to every other. Half of the nodes are
# replicas. Once each slot holds a key, just under half of the primaries lose power. The watcher times how long slots
# stay unserved, and then reads every key back.
duration: 1h       # a limit: the run ends when the last key has been checked

vars:
  nodes: 1000      # at least 8; try --set vars.nodes=40
  kill_at: 45      # in virtual seconds; later, if the cluster is not whole by then

network:
  link: {bandwidth: 100Gbps}
  fabrics:
    dc: {fat_tree: 32}

guests:
  doomed: &node
    count: "{{nodes / 4 - 1}}"
    start: 0s..1s
    run: redis-server --cluster-enabled yes --save '' --protected-mode no --repl-diskless-sync-delay 0
    expect: running
  primary: {<<: *node, count: "{{nodes / 2 - doomed.count}}"}
  replica: {<<: *node, count: "{{nodes / 2}}"}
  builder:
    start: 2s
    run: mesh/step.py build {{doomed.count}} {{primary.count}} {{seed}} --until {{kill_at - 2}}
  watcher:
    after: [builder]
    run: mesh/step.py watch {{doomed.count}} {{primary.count}} {{seed}}

events:
  - {when: {completed: builder}, kill: doomed}

metrics:
  unserved_s: {from: watcher, match: "served again after ([0-9.]+) s"}
  keys_checked: {from: watcher, match: "checked ([0-9]+) keys"}
