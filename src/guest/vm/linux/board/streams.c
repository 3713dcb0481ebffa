// SPDX-License-Identifier: GPL-2.0
// /dev/simclock/{stdout,stderr,control}: a write reaches the worker at once, with its exact time.
#include <linux/fs.h>
#include <linux/miscdevice.h>
#include <linux/sched/signal.h>
#include <linux/sched/task.h>
#include <linux/slab.h>
#include <linux/time-internal.h>
#include <linux/uio.h>

#include "board.h"

struct stream {
  struct miscdevice device;
  enum simclock_request_kind kind;
  struct task_struct* line_writer;  // Who left the last line without a newline.
};

// Most fatal signals end a process as they are sent. One that dumps core waits until a thread has run.
static bool has_core_signal_waiting(struct task_struct* thread) {
  sigset_t waiting;

  sigorsets(&waiting, &thread->pending.signal, &thread->signal->shared_pending.signal);
  sigandnsets(&waiting, &waiting, &thread->blocked);
  for (int signal = 1; signal < SIGRTMIN; ++signal) {
    if (sigismember(&waiting, signal) && sig_kernel_coredump(signal) && sig_fatal(thread, signal)) {
      return !thread->ptrace && !(thread->flags & PF_EXITING);
    }
  }
  return false;
}

static bool is_doomed_by_signal(struct signal_struct* process) {
  struct task_struct* thread;

  if (process->flags & SIGNAL_GROUP_EXIT) {
    return process->group_exit_code & 0x7f;
  }
  guard(rcu)();
  __for_each_thread(process, thread) {
    if (has_core_signal_waiting(thread)) {
      return true;
    }
  }
  return false;
}

// A message with no text keeps another process's output from being read as the rest of a dead one's line.
static void break_off_line(struct stream* stream) {
  if (stream->line_writer && is_doomed_by_signal(stream->line_writer->signal)) {
    simclock_tell(stream->kind, time_travel_now(), "", 0);
    put_task_struct(stream->line_writer);
    stream->line_writer = NULL;
  }
}

static void write_text(struct stream* stream, const char* text, size_t size) {
  if (stream->line_writer && !same_thread_group(stream->line_writer, current)) {
    break_off_line(stream);
  }
  if (stream->line_writer) {
    put_task_struct(stream->line_writer);
  }
  stream->line_writer = text[size - 1] == '\n' ? NULL : get_task_struct(current);
  simclock_tell(stream->kind, time_travel_now(), text, size);
}

// A process that dies closes its files, and nobody may write after it.
static int close_stream(struct file* file, fl_owner_t owner) {
  break_off_line(container_of(file->private_data, struct stream, device));
  return 0;
}

static ssize_t write_stream(struct kiocb* call, struct iov_iter* from) {
  struct stream* stream = container_of(call->ki_filp->private_data, struct stream, device);
  const size_t room = min_t(size_t, iov_iter_count(from), SIMCLOCK_MAX_PAYLOAD);
  void* bytes __free(kvfree) = kvmalloc(room, GFP_KERNEL);
  ssize_t total = 0;

  if (!bytes) {
    return -ENOMEM;
  }
  while (iov_iter_count(from)) {
    const size_t size = copy_from_iter(bytes, room, from);
    if (!size) {
      return total ?: -EFAULT;
    }
    if (stream->kind == SIMCLOCK_CONTROL) {
      simclock_tell(stream->kind, time_travel_now(), bytes, size);
    } else {
      write_text(stream, bytes, size);
    }
    total += size;
  }
  return total;
}

// Some programs open /dev/stdout to read as well.
static ssize_t read_nothing(struct kiocb* call, struct iov_iter* to) { return 0; }

static long control(struct file* file, unsigned int command, unsigned long argument) {
  const struct stream* stream = container_of(file->private_data, struct stream, device);

  if (stream->kind != SIMCLOCK_CONTROL || !is_global_init(current)) {
    return -ENOTTY;
  }
  return command == SIMCLOCK_FLIP_BIT ? simclock_flip_bit((void __user*)argument)
                                      : simclock_take_corruption((void __user*)argument);
}

static const struct file_operations operations = {.open = stream_open,
                                                  .flush = close_stream,
                                                  .unlocked_ioctl = control,
                                                  .read_iter = read_nothing,
                                                  .write_iter = write_stream,
                                                  .splice_write = iter_file_splice_write};

#define STREAM(label, permissions, request) \
  {                                         \
    {.minor = MISC_DYNAMIC_MINOR,           \
     .name = label,                         \
     .nodename = "simclock/" label,         \
     .fops = &operations,                   \
     .mode = permissions},                  \
        request                             \
  }

static struct stream streams[] = {STREAM("stdout", 0666, SIMCLOCK_STDOUT), STREAM("stderr", 0666, SIMCLOCK_STDERR),
                                  STREAM("control", 0200, SIMCLOCK_CONTROL)};

static int __init add_streams(void) {
  int error = 0;

  for (size_t i = 0; i < ARRAY_SIZE(streams) && !error; ++i) {
    error = misc_register(&streams[i].device);
  }
  return error;
}
device_initcall(add_streams);
