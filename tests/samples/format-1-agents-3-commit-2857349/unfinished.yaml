duration: 1s
guests:
  g: {run: [sh, -c, "echo w=1; printf v=5; exec sleep 9"], expect: running}
metrics:
  v: {match: "v=(.*)"}
  w: {match: "w=(.*)"}
