// Runs a command as on a host with AMX, as far as ptrace shows one: PTRACE_SETREGSET refuses less than 11,008 bytes of
// vector state, and PTRACE_GETREGSET fills that many. It prints how many of each it saw.
#include <elf.h>
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <stddef.h>
#include <stdio.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

enum { AREA_WITH_AMX = 11008 };

static long sets, gets;

static int listen_to_vector_state(void) {
  struct sock_filter rules[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_ptrace, 0, 2),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, args[2])),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, NT_X86_XSTATE, 1, 0),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF),
  };
  const struct sock_fprog filter = {sizeof rules / sizeof rules[0], rules};
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  return (int)syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &filter);
}

static void answer(int listener) {
  static char tiles[AREA_WITH_AMX];
  struct seccomp_notif call = {0};
  if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &call) != 0) {
    return;
  }
  struct seccomp_notif_resp response = {.id = call.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
  struct iovec area = {0};
  process_vm_readv((pid_t)call.pid, &(struct iovec){&area, sizeof area}, 1,
                   &(struct iovec){(void*)call.data.args[3], sizeof area}, 1, 0);
  area.iov_len = area.iov_len < AREA_WITH_AMX ? area.iov_len : AREA_WITH_AMX;
  if (call.data.args[0] == PTRACE_GETREGSET) {
    ++gets;
    // Linux then writes the real host's area over its start.
    memset(tiles, 0xa5, sizeof tiles);
    process_vm_writev((pid_t)call.pid, &(struct iovec){tiles, area.iov_len}, 1, &area, 1, 0);
  } else if (area.iov_len == AREA_WITH_AMX) {
    ++sets;
  } else {
    response = (struct seccomp_notif_resp){.id = call.id, .error = -EFAULT};
  }
  ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &response);
}

int main(int count, char** words) {
  const int listener = listen_to_vector_state();
  if (count < 2 || listener < 0) {
    return 127;
  }
  const pid_t child = fork();
  if (child == 0) {
    execv(words[1], words + 1);
    return 127;
  }
  struct pollfd watched[] = {{listener, POLLIN, 0}, {(int)syscall(SYS_pidfd_open, child, 0), POLLIN, 0}};
  while (poll(watched, 2, -1) > 0 && watched[1].revents == 0) {
    answer(listener);
  }
  int status = 0;
  waitpid(child, &status, 0);
  printf("vector state was set %ld times and read %ld times\n", sets, gets);
  return WIFEXITED(status) ? WEXITSTATUS(status) : 126;
}
