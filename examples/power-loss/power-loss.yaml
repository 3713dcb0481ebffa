# A guest writes two files and syncs one. Then it loses power, and starts again on the same disk.
#
#   ./simclock run examples/power-loss/power-loss.yaml --out out
#   cat out/guests/store/stdout
duration: 5s

guests:
  store:
    run: ./store.sh

events:
  - {at: 1s, kill: store}
  - {at: 2s, start: store}
