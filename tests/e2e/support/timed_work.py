"""Programs that time their own work."""


from support.small_programs import compile_c

START = '#include "hidden_work.h"\n'


def times_of(simclock, source, **keys):
    run = simclock.run({"duration": "30s", "guests": {"a": {"run": compile_c(simclock, START + source, "-w"), **keys}}})
    return map(float, run.stdout("a").split())
