// SPDX-License-Identifier: GPL-2.0
// /dev/sda: a sparse file on the host. Writes and flushes take simulated time, and reads take none.
#include <linux/blkdev.h>
#include <linux/hrtimer.h>
#include <linux/major.h>
#include <linux/moduleparam.h>
#include <linux/xxhash.h>
#include <os.h>

#include "board.h"

static unsigned long disk_bytes, disk_flush_ns, disk_bits_per_second;
core_param(disk_bytes, disk_bytes, ulong, 0);
core_param(disk_flush_ns, disk_flush_ns, ulong, 0);
core_param(disk_bits_per_second, disk_bits_per_second, ulong, 0);

static ktime_t busy_until;

static void wait_for_turn(struct bio* bio) {
  u64 cost = bio->bi_opf & REQ_PREFLUSH ? disk_flush_ns : 0;
  ktime_t done;

  cost += mul_u64_u64_div_u64(bio->bi_iter.bi_size, 8 * NSEC_PER_SEC, disk_bits_per_second);
  done = busy_until = max(busy_until, ktime_get()) + cost;
  while (ktime_get() < done) {
    set_current_state(TASK_UNINTERRUPTIBLE);
    schedule_hrtimeout(&done, HRTIMER_MODE_ABS);
  }
}

// The worker hears of what was read before it hears of anything that the guest makes of it.
static void submit(struct bio* bio) {
  static u64 sums[SIMCLOCK_MAX_PAYLOAD / sizeof(u64)];
  const bool is_write = op_is_write(bio_op(bio));
  const enum simclock_request_kind kind = is_write ? SIMCLOCK_DISK_WROTE : SIMCLOCK_DISK_READ;
  sector_t first = bio->bi_iter.bi_sector;
  size_t count = 0;
  struct bvec_iter position;
  struct bio_vec part;

  if (is_write) {
    wait_for_turn(bio);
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
  bio_endio(bio);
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
