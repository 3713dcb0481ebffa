"""Programs that time their own work."""


from support.small_programs import compile_c

START = '#include "hidden_work.h"\n'


def times_of(simclock, source, scenario=(), **keys):
    guest = {"run": compile_c(simclock, START + source, "-w"), **keys}
    run = simclock.run({"duration": "30s", "guests": {"a": guest}, **dict(scenario)})
    return map(float, run.stdout("a").split())
