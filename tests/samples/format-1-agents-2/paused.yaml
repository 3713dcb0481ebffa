duration: 3s
guests:
  db: {run: sleep infinity, expect: any}
  idle: {run: sleep infinity, expect: any}
  a: {run: ping -i 0.4 db, expect: any}
  b: {run: ping -i 0.4 idle, expect: any}
events: [{at: 500ms, pause: db}, {at: 1s, kill: db}, {at: 1500ms, start: db}, {at: 2s, pause: idle}]
