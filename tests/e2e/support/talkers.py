"""Guests that talk until their run is saved."""


from support.harness import wait_for


def talkers(seconds=4, **guest):
    run = ["sh", "-c", "while sleep 0.05; do date +%s.%N; done"]
    guests = {f"g{host}": {"host": host, "run": run, "expect": "running", **guest} for host in range(2)}
    return {"duration": f"{seconds}s", "guests": guests}


def await_saved(run, key="saved_until_ns"):
    wait_for(lambda: run.status is not None or any(line[key] > 0 for line in run.progress), key)
    assert run.status is None, run.said
