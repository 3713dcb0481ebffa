// SPDX-License-Identifier: GPL-2.0
// In a guest whose assertions a check judges, each way in which Antithesis's SDKs report leads to /dev/antithesis.
// A write to that goes straight to the records.
#include <asm/ioctls.h>
#include <asm/termbits.h>
#include <linux/binfmts.h>
#include <linux/file.h>
#include <linux/fs.h>
#include <linux/major.h>
#include <linux/miscdevice.h>
#include <linux/slab.h>
#include <linux/termios.h>
#include <linux/uio.h>

#include "board.h"

#define DEVICE "/dev/antithesis"
#define LOCAL_OUTPUT "ANTITHESIS_SDK_LOCAL_OUTPUT="
#define OUTPUT_FOLDER "ANTITHESIS_OUTPUT_DIR="  // Scripts, which have no SDK, append to sdk.jsonl there.
#define REPORTS "sdk.jsonl"

bool simclock_takes_assertions;

static int __init take_assertions(char* text) { return simclock_takes_assertions = true; }
__setup("assertions", take_assertions);

static u64 writer(void) { return (u64)current->group_leader->thread.arch.family << 32 | current->tgid; }

static ssize_t write_report(struct kiocb* call, struct iov_iter* from) {
  const size_t room = min_t(size_t, iov_iter_count(from), SIMCLOCK_MAX_PAYLOAD);
  // A report that was lost in silence could be the one that fails the check.
  void* bytes __free(kvfree) = kvmalloc(room, GFP_KERNEL | __GFP_NOFAIL);
  ssize_t total = 0;

  while (iov_iter_count(from)) {
    const size_t size = copy_from_iter(bytes, room, from);

    if (!size) {
      return total ?: -EFAULT;
    }
    simclock_tell(SIMCLOCK_ASSERTION, writer(), bytes, size);
    total += size;
  }
  return total;
}

// These two are as note_missing_file and note_opened_outlet in a process guest.
void simclock_note_missing(const char* path) {
  struct arch_thread* own = &current->group_leader->thread.arch;

  if (simclock_takes_assertions && own->family && !own->seeks_sdk_outlet &&
      strcmp(path, "/usr/lib/libvoidstar.so") == 0) {
    own->seeks_sdk_outlet = true;
    simclock_tell(SIMCLOCK_ASSERTION, writer(), NULL, 0);
  }
}

static int open_outlet(struct inode* inode, struct file* file) {
  if (current->group_leader->thread.arch.seeks_sdk_outlet) {
    current->group_leader->thread.arch.seeks_sdk_outlet = false;
    simclock_tell(SIMCLOCK_ASSERTION, writer(), " ", 1);
  }
  return 0;
}

// Some SDKs never flush their output. The C library does that after each line if it takes the file for a terminal.
static long pass_for_a_terminal(struct file* file, unsigned int command, unsigned long argument) {
  if (command != TCGETS && command != TIOCGWINSZ) {
    return -ENOTTY;
  }
  return clear_user((void __user*)argument, command == TCGETS ? sizeof(struct termios) : sizeof(struct winsize))
             ? -EFAULT
             : 0;
}

static const struct file_operations operations = {.open = open_outlet,
                                                  .llseek = noop_llseek,
                                                  .fsync = noop_fsync,
                                                  .unlocked_ioctl = pass_for_a_terminal,
                                                  .write_iter = write_report,
                                                  .splice_write = iter_file_splice_write};

static struct miscdevice device = {
    .minor = MISC_DYNAMIC_MINOR, .name = "antithesis", .fops = &operations, .mode = 0666};

bool simclock_is_assertion_device(const struct inode* inode) {
  return simclock_takes_assertions && S_ISCHR(inode->i_mode) && inode->i_rdev == MKDEV(MISC_MAJOR, device.minor);
}

static bool begins_with(const char __user* variable, const char* name) {
  char start[sizeof(LOCAL_OUTPUT)] = {};

  return strncpy_from_user(start, variable, sizeof(start) - 1) > 0 && strstarts(start, name);
}

int simclock_copy_environment(struct linux_binprm* program, const char __user* const __user* variables,
                              int (*copy_one)(const char __user* const __user*, struct linux_binprm*)) {
  int left = program->envc, error = copy_string_kernel(LOCAL_OUTPUT DEVICE, program);
  bool has_folder = false;

  for (program->envc = 1; !error && left > 0; --left) {
    const char __user* variable;

    if (get_user(variable, variables + left - 1)) {
      return -EFAULT;
    }
    has_folder |= begins_with(variable, OUTPUT_FOLDER);
    if (!begins_with(variable, LOCAL_OUTPUT)) {
      error = copy_one(variables + left - 1, program);
      ++program->envc;
    }
  }
  program->envc += !has_folder;
  return error || has_folder ? error : copy_string_kernel(OUTPUT_FOLDER "/tmp", program);
}

static bool names_reports(const char* path) { return strcmp(kbasename(path), REPORTS) == 0; }

// A link may have led there. A rename can change the name while it is read.
static bool is_file_of_reports(const struct file* opened) {
  struct name_snapshot name;
  bool is;

  take_dentry_name_snapshot(&name, opened->f_path.dentry);
  is = names_reports(name.name.name);
  release_dentry_name_snapshot(&name);
  return is;
}

// What is written by the old name is never heard.
void simclock_note_new_name(const char* old_path, const char* new_path) {
  static const char report[] = "{\"simclock_unheard\":1}\n";

  if (simclock_takes_assertions && names_reports(new_path) && !names_reports(old_path)) {
    simclock_tell(SIMCLOCK_ASSERTION, writer(), report, sizeof(report) - 1);
  }
}

// The library stands in only for one that is there, but a report is taken even where no file could be made for it.
struct file* simclock_sdk_outlet_for(const char* path, int flags, struct file* opened) {
  const bool is_read = (flags & O_ACCMODE) == O_RDONLY;
  struct file* outlet;

  if (!simclock_takes_assertions || (flags & (O_PATH | O_DIRECTORY))) {
    return opened;
  }
  if (is_read && PTR_ERR_OR_ZERO(opened) == -ENOENT) {
    simclock_note_missing(path);
  }
  if (is_read ? IS_ERR(opened) || strcmp(kbasename(path), "libvoidstar.so") != 0
              : !names_reports(path) && (IS_ERR(opened) || !is_file_of_reports(opened))) {
    return opened;
  }
  outlet = filp_open(is_read ? SIMCLOCK_SDK_LIBRARY : DEVICE, flags & ~(O_CREAT | O_EXCL | O_TRUNC), 0);
  if (IS_ERR(outlet)) {
    return opened;
  }
  if (!IS_ERR(opened)) {
    fput(opened);
  }
  return outlet;
}

static int __init add_device(void) { return simclock_takes_assertions ? misc_register(&device) : 0; }
device_initcall(add_device);
