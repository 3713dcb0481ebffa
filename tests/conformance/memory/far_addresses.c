// Memory can be had at any high address, in any amount, and in the first 2 GiB. It lasts through fork, and not exec.
// guest-options: --copies 2
#include <fcntl.h>

#include "pages.h"

#define FAR ((char*)0x234500000000)
#define TERABYTE (1L << 40)

// A system call from code in that memory.
static void check_runs_code(char* memory) {
  const unsigned char get_pid[] = {0xb8, 39, 0, 0, 0, 0x0f, 0x05, 0xc3};
  memcpy(memory, get_pid, sizeof get_pid);
  CHECK_EQ(mprotect(memory, PAGE, PROT_READ | PROT_EXEC), 0);
  for (int round = 0; round < 20; ++round) {
    CHECK_EQ(((int (*)(void))(uintptr_t)memory)(), getpid());
    sleep_ms(1);
  }
}

static char* map_sparse_file(void) {
  const int fd = open("store", O_RDWR | O_CREAT | O_TRUNC, 0600);
  CHECK_EQ(write(fd, "s", 1), 1);
  char* store = mmap(NULL, TERABYTE, PROT_READ, MAP_SHARED, fd, 0);
  CHECK(store != MAP_FAILED && store[0] == 's');
  return store;
}

static char* map_far(void) {
  CHECK(mmap(FAR, 2 * PAGE, READ_WRITE, ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0) == FAR);
  CHECK_EQ(FAR[0], 0);
  return FAR;
}

static char* map_low(void) {
  char* low = mmap(NULL, 2 * PAGE, READ_WRITE, ANONYMOUS | MAP_32BIT, -1, 0);
  CHECK((uintptr_t)low < 1UL << 31);
  return low;
}

int main(int count, char** arguments) {
  // Each kind is the first that some process asks for.
  if (count > 1) {
    CHECK(!is_readable(FAR));
    arguments[1][0] == 'l' ? map_low() : map_sparse_file();
    map_far();
    return 0;
  }
  char* far = map_far();
  char* low = map_low();
  const char* store = map_sparse_file();
  CHECK(getcwd(far, PAGE) == far && getcwd(low, PAGE) == low);
  CHECK_ERRNO(mmap(far, PAGE, READ_WRITE, ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0), EEXIST);
  check_runs_code(far + PAGE);
  check_runs_code(low + PAGE);
  for (const char* const* kind = (const char* const[]){"low", "store", NULL}; *kind != NULL; ++kind) {
    const pid_t child = fork();
    if (child == 0) {
      sleep_ms(10);
      CHECK(far[0] == '/' && low[0] == '/' && store[0] == 's');
      far[0] = 0;
      execl("/proc/self/exe", arguments[0], *kind, NULL);
      return 1;
    }
    CHECK_EQ(wait_for(child), 0);
  }
  CHECK_EQ(far[0], '/');
  CHECK_EQ(munmap(far, PAGE), 0);
  CHECK(!is_readable(far));
  return 0;
}
