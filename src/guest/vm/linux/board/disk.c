// SPDX-License-Identifier: GPL-2.0
// /dev/sda: a sparse file on the host. The worker says how long each request takes.
#include <linux/blkdev.h>
#include <linux/hrtimer.h>
#include <linux/major.h>
#include <linux/moduleparam.h>
#include <linux/sizes.h>
#include <linux/slab.h>
#include <linux/xxhash.h>
#include <os.h>

#include "board.h"

static unsigned long disk_bytes;
core_param(disk_bytes, disk_bytes, ulong, 0);

// A writer, or a reader with more to submit, waits while the queue is longer than this, to leave room for others.
#define LONGEST_QUEUE_NS (2 * NSEC_PER_MSEC)
// A bio may hold many megabytes, and what has joined the queue keeps its time whatever befalls the disk.
#define LARGEST_REQUEST SZ_256K

struct request_in_flight {
  struct hrtimer timer;
  struct bio* bio;
};

static enum hrtimer_restart answer(struct hrtimer* timer) {
  struct request_in_flight* request = container_of(timer, struct request_in_flight, timer);

  bio_endio(request->bio);
  kfree(request);
  return HRTIMER_NORESTART;
}

static void answer_at(struct bio* bio, ktime_t time) {
  struct request_in_flight* request = kmalloc(sizeof(*request), GFP_NOIO | __GFP_NOFAIL);

  request->bio = bio;
  hrtimer_init(&request->timer, CLOCK_MONOTONIC, HRTIMER_MODE_ABS);
  request->timer.function = answer;
  hrtimer_start(&request->timer, time, HRTIMER_MODE_ABS);
}

static struct simclock_reply ask(struct bio* bio, enum simclock_request_kind kind, unsigned int done,
                                 unsigned int bytes) {
  const struct simclock_sectors sectors = {.first = bio->bi_iter.bi_sector + (done >> SECTOR_SHIFT),
                                           .count = bytes >> SECTOR_SHIFT,
                                           .bypass_cache = !!(bio->bi_opf & REQ_FUA)};
  const struct simclock_reply reply =
      simclock_ask(kind, bytes, &sectors, op_is_write(bio_op(bio)) ? sizeof(sectors) : 0)->reply;

  if (reply.kind == SIMCLOCK_IO_ERROR) {
    bio->bi_status = BLK_STS_IOERR;
  }
  return reply;
}

static void sleep_until(ktime_t time) {
  while (ktime_get() < time) {
    set_current_state(TASK_UNINTERRUPTIBLE);
    schedule_hrtimeout(&time, HRTIMER_MODE_ABS);
  }
}

// Gives the time of the answer.
static ktime_t join_queue(struct bio* bio) {
  const ktime_t flushed = bio->bi_opf & REQ_PREFLUSH ? ask(bio, SIMCLOCK_DISK_FLUSH, 0, 0).time : 0;
  ktime_t answered = flushed;

  for (unsigned int left = bio->bi_iter.bi_size; left > 0;) {
    const unsigned int bytes = min_t(unsigned int, left, LARGEST_REQUEST);
    const struct simclock_reply reply = ask(bio, SIMCLOCK_DISK_TRANSFER, bio->bi_iter.bi_size - left, bytes);

    left -= bytes;
    answered = max_t(ktime_t, answered, reply.time);
    if (left > 0 || op_is_write(bio_op(bio))) {
      sleep_until(max_t(ktime_t, flushed, reply.free_until - LONGEST_QUEUE_NS));
    }
  }
  return answered;
}

// The worker hears of what was read before it hears of anything that the guest makes of it.
static void submit(struct bio* bio) {
  static u64 sums[SIMCLOCK_MAX_PAYLOAD / sizeof(u64)];
  const bool is_write = op_is_write(bio_op(bio));
  const enum simclock_request_kind kind = is_write ? SIMCLOCK_DISK_WROTE : SIMCLOCK_DISK_READ;
  const ktime_t answered = join_queue(bio);
  sector_t first = bio->bi_iter.bi_sector;
  size_t count = 0;
  struct bvec_iter position;
  struct bio_vec part;

  if (bio->bi_status != BLK_STS_OK) {
    answer_at(bio, answered);
    return;
  }
  bio_for_each_segment(part, bio, position) {
    const u64 offset = position.bi_sector << SECTOR_SHIFT;
    const int moved = is_write ? os_pwrite_file(SIMCLOCK_DISK_FD, bvec_virt(&part), part.bv_len, offset)
                               : os_pread_file(SIMCLOCK_DISK_FD, bvec_virt(&part), part.bv_len, offset);
    if (moved != part.bv_len) {
      simclock_ask(SIMCLOCK_DISK_FAILED, max(-moved, 0), NULL, 0);  // The worker ends, and this kernel with it.
    }
    for (size_t at = 0; at < part.bv_len; at += SECTOR_SIZE) {
      if (count == ARRAY_SIZE(sums)) {
        simclock_tell(kind, first, sums, sizeof(sums));
        first += count;
        count = 0;
      }
      sums[count++] = xxh64(bvec_virt(&part) + at, SECTOR_SIZE, 0);
    }
  }
  if (count > 0) {
    simclock_tell(kind, first, sums, count * sizeof(u64));
  }
  answer_at(bio, answered);
}

void simclock_note_allocation(u64 offset, u64 bytes, bool are_contents) {
  const struct simclock_sectors sectors = {
      .first = offset >> SECTOR_SHIFT, .count = bytes >> SECTOR_SHIFT, .are_contents = are_contents};

  simclock_tell(SIMCLOCK_DISK_ALLOCATED, 0, &sectors, sizeof(sectors));
}

static const struct block_device_operations operations = {.submit_bio = submit};

static int __init add_simulated_disk(void) {
  struct queue_limits limits = {.features = BLK_FEAT_WRITE_CACHE | BLK_FEAT_FUA};
  struct gendisk* disk = blk_alloc_disk(&limits, NUMA_NO_NODE);

  if (IS_ERR(disk)) {
    return PTR_ERR(disk);
  }
  disk->major = SCSI_DISK0_MAJOR;
  disk->minors = 1;
  disk->fops = &operations;
  strscpy(disk->disk_name, "sda");
  set_capacity(disk, disk_bytes >> SECTOR_SHIFT);
  return add_disk(disk);
}
device_initcall(add_simulated_disk);
