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
};

// The live processes that have ever left a line without its newline.
struct line_writer {
  struct list_head link;
  struct task_struct* task;
};
static LIST_HEAD(line_writers);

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

static void tell_of_ended_writers(void) {
  struct line_writer *writer, *next;

  list_for_each_entry_safe(writer, next, &line_writers, link) {
    struct signal_struct* process = writer->task->signal;
    const u8 is_by_signal = is_doomed_by_signal(process);

    if (is_by_signal || process->flags & SIGNAL_GROUP_EXIT) {
      simclock_tell(SIMCLOCK_WRITER_ENDED, writer->task->tgid, &is_by_signal, 1);
      put_task_struct(writer->task);
      list_del(&writer->link);
      kfree(writer);
    }
  }
}

static void tell_of_writer(void) {
  static pid_t last_pid;
  static u64 last_start;
  struct task_struct* task = current->group_leader;
  struct simclock_writer writer = {.family = task->thread.arch.family};

  if (task->tgid == last_pid && task->start_time == last_start) {
    return;
  }
  last_pid = task->tgid;
  last_start = task->start_time;
  writer.age_ns = ktime_get_ns() - task->start_time;
  guard(rcu)();
  for (size_t depth = 0; task->tgid > 1; ++depth, task = rcu_dereference(task->real_parent)) {
    if (depth < ARRAY_SIZE(writer.lineage)) {
      writer.lineage[depth] = task->tgid;
    }
  }
  simclock_tell(SIMCLOCK_WRITER, time_travel_now(), &writer, sizeof(writer));
}

static void add_line_writer(void) {
  struct line_writer* writer;

  list_for_each_entry(writer, &line_writers, link) {
    if (same_thread_group(writer->task, current)) {
      return;
    }
  }
  writer = kmalloc(sizeof(*writer), GFP_KERNEL | __GFP_NOFAIL);
  writer->task = get_task_struct(current);
  list_add_tail(&writer->link, &line_writers);
}

static void write_text(struct stream* stream, const char* text, size_t size) {
  if (text[size - 1] != '\n') {
    add_line_writer();
  }
  tell_of_ended_writers();
  tell_of_writer();
  simclock_tell(stream->kind, time_travel_now(), text, size);
}

// A process that dies closes its files, and nobody may write after it.
static int close_stream(struct file* file, fl_owner_t owner) {
  tell_of_ended_writers();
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
  if (command == SIMCLOCK_FIND_DATA) {
    return simclock_find_data((void __user*)argument);
  }
  if (command == SIMCLOCK_ASK_IF_LISTED) {
    return simclock_ask(SIMCLOCK_IS_LISTED, argument, NULL, 0)->reply.time;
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
