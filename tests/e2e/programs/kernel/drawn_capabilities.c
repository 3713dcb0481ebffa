// Draws changes of ids and capabilities, and after each prints what it holds and may do. It starts as root.

#include <errno.h>
#include <fcntl.h>
#include <linux/capability.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/fsuid.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { kSteps = 12, kStranger = 77 };
static const int kUsed[] = {CAP_CHOWN,      CAP_DAC_OVERRIDE, CAP_DAC_READ_SEARCH, CAP_FOWNER,
                            CAP_KILL,       CAP_SETGID,       CAP_SETUID,          CAP_SETPCAP,
                            CAP_SYS_CHROOT, CAP_SYS_ADMIN,    CAP_SYS_NICE,        CAP_SYS_RESOURCE};

#define SHOW(call) printf(" %.*s=%d", (int)strcspn(#call, "("), #call, (call) < 0 ? errno : 0)

static long any_capability(void) { return kUsed[random() % (sizeof kUsed / sizeof *kUsed)]; }
static int any_id(void) { return (int)(random() % 4) - 1; }

static int change_sets(void) {
  struct __user_cap_header_struct header = {_LINUX_CAPABILITY_VERSION_3, 0};
  struct __user_cap_data_struct sets[2];
  syscall(SYS_capget, &header, sets);
  sets->permitted ^= random() % 2 << any_capability();
  sets->effective = (unsigned)random() & (random() % 8 ? sets->permitted : ~0U);
  sets->inheritable = (unsigned)random() & (random() % 4 ? sets->permitted : ~0U);
  return (int)syscall(SYS_capset, &header, sets);
}

static void change(long kind) {
  const int one = any_id(), two = any_id(), three = any_id();
  const long capability = any_capability(), number = random();
  switch (kind) {
    case 0:
      SHOW(setuid(one));
      break;
    case 1:
      SHOW(setreuid(one, two));
      break;
    case 2:
      SHOW(setresuid(one, two, three));
      break;
    case 3:
      SHOW(setfsuid(one));
      break;
    case 4:
      SHOW(setresgid(one, one, two));
      break;
    case 5:
      SHOW(prctl(PR_SET_KEEPCAPS, number % 3));
      break;
    case 6:
      SHOW(prctl(PR_SET_SECUREBITS, number & number >> 8 & 255));
      break;
    case 7:
      SHOW(prctl(PR_CAPBSET_DROP, capability));
      break;
    case 8:
      SHOW(prctl(PR_CAP_AMBIENT, number % 2 ? PR_CAP_AMBIENT_RAISE : number % 5, capability, 0L, 0L));
      break;
    case 9:
      SHOW(prctl(PR_SET_NO_NEW_PRIVS, number % 3, 0L, 0L, 0L));
      break;
    default:
      SHOW(change_sets());
  }
}

static void show_powers(int stranger) {
  char line[256];
  FILE* status = fopen("/proc/self/status", "re");
  while (fgets(line, sizeof line, status)) {
    if (strncmp(line, "Cap", 3) == 0 || strncmp(line, "Uid", 3) == 0 || strncmp(line, "Gid", 3) == 0) {
      printf(" %.*s", (int)strlen(line) - 1, line);
    }
  }
  fclose(status);
  printf(" %x", prctl(PR_GET_SECUREBITS));
  int ends[2];
  SHOW(open("closed", O_RDONLY | O_CLOEXEC));
  SHOW(open("closed", O_RDWR | O_CLOEXEC));
  SHOW(open("folder/none", O_RDONLY));
  SHOW(access("closed", R_OK));
  SHOW(access("folder/none", F_OK));
  SHOW(chmod("closed", 0600));
  SHOW(chown("closed", kStranger, -1));
  SHOW(kill(stranger, 0));
  SHOW(chroot("/"));
  SHOW(sethostname("a", 1));
  SHOW(setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) - 1));
  SHOW(pipe2(ends, O_CLOEXEC));
  SHOW(fcntl(ends[0], F_SETPIPE_SZ, 2 << 20));
  printf("\n");
  fflush(stdout);
}

static int go_on(const char* program, int step, int stranger) {
  for (;; ++step) {
    show_powers(stranger);
    if (step % kSteps == kSteps - 1) {
      return 0;
    }
    srandom(step + 1);
    const long kind = random() % 15;
    printf("%d %ld", step, kind);
    if (kind >= 13) {
      char text[32];
      sprintf(text, "%d %d", step + 1, stranger);
      return execl(program, program, "", text, NULL);
    }
    change(kind);
  }
}

int main(int count, char** words) {
  if (count == 3) {
    return go_on(words[0], atoi(words[2]), atoi(strchr(words[2], ' ')));
  }
  if (mknod("closed", 0600, 0) || mkdir("folder", 0700) || chown("closed", kStranger, kStranger) ||
      chown("folder", kStranger, kStranger)) {
    return 1;
  }
  const int stranger = fork();
  if (stranger == 0) {
    return setuid(kStranger) || pause();
  }
  sleep(1);
  for (int round = 0; round < atoi(words[1]); ++round) {
    if (fork() == 0) {
      return go_on(words[0], round * kSteps, stranger);
    }
    wait(NULL);
  }
  return kill(stranger, SIGKILL);
}
