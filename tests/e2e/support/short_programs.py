"""C programs of a few statements."""


from support.small_programs import compile_c

HEADERS = "errno linux/filter linux/seccomp stdio sys/mman sys/prctl sys/syscall unistd".split()


def program_of(simclock, source):
    return compile_c(simclock, "".join(f"#include <{name}.h>\n" for name in HEADERS) + source)
