"""Programs that time their work on memory."""


from support.open_bugs import output_of
from support.small_programs import compile_c
from support.timed_work import START


def seconds_of(simclock, body, *flags):
    source = f"#include <immintrin.h>\n{START} _Alignas(64) int line[16], lock[16]; int main(void) {{ {body} }}"
    return float(output_of(simclock, {"run": compile_c(simclock, source, "-w", *flags)}))
