// SPDX-License-Identifier: GPL-2.0
// Tells the worker which family writes a file or listens on a port, since checks must know. It takes none of the VM's
// time or memory.
#include <asm/unistd.h>
#include <linux/file.h>
#include <linux/hash.h>
#include <linux/mman.h>
#include <net/inet_sock.h>
#include <net/ipv6.h>
#include <sysdep/ptrace.h>

#include "board.h"

enum { TOLD_BITS = 8 };

// The worker takes a write that is told twice as one, so this may forget.
static struct told_write { unsigned long inode, generation, device, name, family; } told[1 << TOLD_BITS];

static void tell_of_write(struct file* file, pid_t family) {
  static char room[PATH_MAX];
  const struct inode* inode = file_inode(file);
  const struct told_write write = {inode->i_ino, inode->i_generation, inode->i_sb->s_dev,
                                   file->f_path.dentry->d_name.hash, family};
  struct told_write* last = &told[hash_long(write.inode + family, TOLD_BITS)];
  const char* path;

  if (!S_ISREG(inode->i_mode) || memcmp(last, &write, sizeof(write)) == 0) {
    return;
  }
  *last = write;
  path = file_path(file, room, sizeof(room));
  if (!IS_ERR(path)) {
    simclock_tell(SIMCLOCK_FIRST_WRITE, family, path, strlen(path));
  }
}

static void tell_of_listener(struct file* file, pid_t family) {
  const struct socket* socket = sock_from_file(file);

  if (socket && sk_is_tcp(socket->sk) && !ipv6_only_sock(socket->sk) && !ipv4_is_loopback(socket->sk->sk_rcv_saddr)) {
    simclock_tell(SIMCLOCK_NEW_LISTENER, family, &socket->sk->sk_num, sizeof(socket->sk->sk_num));
  }
}

static void tell_of(unsigned int descriptor, void (*tell)(struct file*, pid_t)) {
  CLASS(fd, opened)(descriptor);

  if (!fd_empty(opened) && current->thread.arch.family) {
    tell(fd_file(opened), current->thread.arch.family);
  }
}

void simclock_note_call(const struct uml_pt_regs* registers, long result) {
  if (IS_ERR_VALUE(result)) {
    return;
  }
  switch (UPT_SYSCALL_NR(registers)) {
    case __NR_listen:
      tell_of(UPT_SYSCALL_ARG1(registers), tell_of_listener);
      break;
    case __NR_write:
    case __NR_writev:
    case __NR_pwrite64:
    case __NR_pwritev:
    case __NR_pwritev2:
    case __NR_sendfile:
      if (result > 0) {
        tell_of(UPT_SYSCALL_ARG1(registers), tell_of_write);
      }
      break;
    case __NR_splice:
    case __NR_copy_file_range:
      if (result > 0) {
        tell_of(UPT_SYSCALL_ARG3(registers), tell_of_write);
      }
      break;
    case __NR_mmap:
      if ((UPT_SYSCALL_ARG3(registers) & PROT_WRITE) &&
          (UPT_SYSCALL_ARG4(registers) & (MAP_SHARED | MAP_ANONYMOUS)) == MAP_SHARED) {
        tell_of(UPT_SYSCALL_ARG5(registers), tell_of_write);
      }
      break;
  }
}
