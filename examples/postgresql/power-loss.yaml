# The server loses power while a client commits rows. The client then checks that no commit was lost.
# Add `--set guests.primary.env.OPTIONS=--synchronous_commit=off` to see some go.
duration: 120s

guests:
  primary:
    run: ./primary.sh
    env: {OPTIONS: ""}
    expect: running
  client:
    run: ./commit.sh primary

events:
  - {at: 2s, kill: primary}
  - {at: 3s, start: primary}
