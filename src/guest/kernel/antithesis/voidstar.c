// What guests get for libvoidstar.so, to which Antithesis's SDKs report wherever it exists. It uses no C library, so
// that it suits every image.

#include <asm/unistd.h>
#include <linux/fcntl.h>
#include <linux/uio.h>
#include <stddef.h>
#include <stdint.h>

static long call(long number, long first, long second, long third) {
  long result;
  __asm__ volatile("syscall"
                   : "=a"(result)
                   : "a"(number), "D"(first), "S"(second), "d"(third)
                   : "rcx", "r11", "memory");
  return result;
}

// A report that was lost in silence could be the one that fails the check.
void fuzz_json_data(const char* text, size_t size) {
  const long device = call(__NR_open, (long)"/dev/antithesis", O_WRONLY | O_CLOEXEC, 0);
  const struct iovec line[] = {{(void*)text, size}, {"\n", 1}};
  if (device < 0 || call(__NR_writev, device, (long)line, 2) != (long)size + 1) {
    __builtin_trap();
  }
  call(__NR_close, device, 0, 0);
}

uint64_t fuzz_get_random(void) {
  uint64_t number = 0;
  call(__NR_getrandom, (long)&number, sizeof number, 0);
  return number;
}

int fuzz_getchar(void) { return (uint8_t)fuzz_get_random(); }
void fuzz_exit(int status) { call(__NR_exit_group, status, 0, 0); }

// Nothing is buffered, and simclock has no use for coverage or messages. A 0 asks for no further calls.
static long ignore(void) { return 0; }
#define IGNORED(name) long name(void) __attribute__((alias("ignore")));
IGNORED(fuzz_flush)
IGNORED(fuzz_set_source_name)
IGNORED(fuzz_info_message)
IGNORED(fuzz_error_message)
IGNORED(init_coverage_module)
IGNORED(notify_coverage)
IGNORED(__sanitizer_cov_trace_pc_guard_init)
IGNORED(__sanitizer_cov_trace_pc_guard)
IGNORED(__sanitizer_cov_trace_pc_guard_internal)
