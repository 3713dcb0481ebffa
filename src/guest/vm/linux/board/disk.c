// SPDX-License-Identifier: GPL-2.0
// /dev/sda and any further disks: the worker keeps their sectors, and says how long each request takes.
#include <linux/blkdev.h>
#include <linux/hrtimer.h>
#include <linux/init.h>
#include <linux/major.h>
#include <linux/pagemap.h>
#include <linux/sizes.h>
#include <linux/slab.h>
#include <linux/time-internal.h>

#include "board.h"

// Each is NAME:FIRST_SECTOR:SECTORS:IS_RAW:ROTATES, with commas between them.
static char disks[SIMCLOCK_MAX_DISKS * 64];
static int __init take_disks(char* text) { return strscpy(disks, text) >= 0; }
__setup("disks=", take_disks);

struct simclock_disk simclock_disks[SIMCLOCK_MAX_DISKS];

struct simclock_disk* simclock_disk_of(struct block_device* device) {
  return device->bd_disk->private_data;
}

// A writer, or a reader with more to submit, waits while the queue is longer than this, to leave room for others.
#define LONGEST_QUEUE_NS (2 * NSEC_PER_MSEC)
// A bio may hold many megabytes, and others must get their turns meanwhile.
#define LARGEST_REQUEST SZ_256K

struct request_in_flight {
  struct list_head list;
  struct hrtimer timer;
  struct bio* bio;
  struct task_struct* submitter;  // Until all of it has joined the queue.
  ktime_t flushed;
  ktime_t drained;
  ktime_t transferred;
};

static LIST_HEAD(in_flight);

static ktime_t time_of_answer(const struct request_in_flight* request) {
  return max(request->flushed, request->transferred);
}

static enum hrtimer_restart answer(struct hrtimer* timer) {
  struct request_in_flight* request = container_of(timer, struct request_in_flight, timer);

  // The disk has just been slowed, or was in a pause.
  if (time_of_answer(request) > hrtimer_get_expires(timer)) {
    hrtimer_set_expires(timer, time_of_answer(request));
    return HRTIMER_RESTART;
  }
  list_del(&request->list);
  bio_endio(request->bio);
  kfree(request);
  return HRTIMER_NORESTART;
}

static struct request_in_flight* begin_request(struct bio* bio) {
  struct request_in_flight* request = kzalloc(sizeof(*request), GFP_NOIO | __GFP_NOFAIL);
  unsigned long flags;

  request->bio = bio;
  request->submitter = current;
  hrtimer_init(&request->timer, CLOCK_MONOTONIC, HRTIMER_MODE_ABS);
  request->timer.function = answer;
  local_irq_save(flags);
  list_add_tail(&request->list, &in_flight);
  local_irq_restore(flags);
  return request;
}

static void await_answer(struct request_in_flight* request) {
  unsigned long flags;

  local_irq_save(flags);
  request->submitter = NULL;
  hrtimer_start(&request->timer, time_of_answer(request), HRTIMER_MODE_ABS);
  local_irq_restore(flags);
}

static void wait_anew(struct time_travel_event* event) {
  struct request_in_flight* request;

  list_for_each_entry(request, &in_flight, list) {
    if (request->submitter) {
      wake_up_process(request->submitter);
    } else {
      await_answer(request);
    }
  }
}

static struct time_travel_event retimed = {.fn = wait_anew};

// The clock may move under any lock, so the timers are left to an interrupt.
void simclock_retime_disk(u64 now) {
  struct request_in_flight* request;

  list_for_each_entry(request, &in_flight, list) {
    ktime_t* const instants[] = {&request->flushed, &request->drained, &request->transferred};
    const struct simclock_sectors which = {.disk = simclock_disk_of(request->bio->bi_bdev)->number};

    for (size_t each = 0; each < ARRAY_SIZE(instants); ++each) {
      *instants[each] = simclock_ask(SIMCLOCK_DISK_RETIME, *instants[each], &which, sizeof(which))->reply.time;
    }
  }
  time_travel_del_event(&retimed);
  time_travel_add_event_rel(&retimed, now - time_travel_now());
}

static bool makes_zeros(struct bio* bio) { return bio_op(bio) == REQ_OP_DISCARD || bio_op(bio) == REQ_OP_WRITE_ZEROES; }

// A forced write costs what a flush does, once. The journal's are part of a commit, which has had its flush.
static bool awaits_medium(struct bio* bio) { return (bio->bi_opf & (REQ_FUA | REQ_PREFLUSH | REQ_META)) == REQ_FUA; }

static struct simclock_reply ask(struct bio* bio, enum simclock_request_kind kind, unsigned int done,
                                 unsigned int bytes) {
  const struct simclock_disk* disk = simclock_disk_of(bio->bi_bdev);
  const struct simclock_sectors sectors = {
      .first = disk->first_sector + bio->bi_iter.bi_sector + (done >> SECTOR_SHIFT),
      .count = bytes >> SECTOR_SHIFT,
      .bypass_cache = !!(bio->bi_opf & REQ_FUA),
      .disk = disk->number,
      .is_written = op_is_write(bio_op(bio)),
      .become_zeros = makes_zeros(bio),
      .awaits_medium = awaits_medium(bio) && done + bytes == bio->bi_iter.bi_size,
      .is_of_init = is_global_init(current)};
  const struct simclock_reply reply = simclock_ask(kind, bytes, &sectors, sizeof(sectors))->reply;

  if (reply.kind == SIMCLOCK_IO_ERROR) {
    bio->bi_status = BLK_STS_IOERR;
  }
  return reply;
}

static void wait_for_room(const struct request_in_flight* request) {
  while (true) {
    const ktime_t now = ktime_get();
    ktime_t time;

    set_current_state(TASK_UNINTERRUPTIBLE);
    time = max_t(ktime_t, request->flushed, request->drained - LONGEST_QUEUE_NS);
    if (now >= time) {
      __set_current_state(TASK_RUNNING);
      return;
    }
    schedule_hrtimeout(&time, HRTIMER_MODE_ABS);
  }
}

static struct request_in_flight* join_queue(struct bio* bio) {
  struct request_in_flight* request = begin_request(bio);

  if (bio->bi_opf & REQ_PREFLUSH) {
    request->flushed = ask(bio, SIMCLOCK_DISK_FLUSH, 0, 0).time;
  }
  for (unsigned int left = bio->bi_iter.bi_size; left > 0;) {
    const unsigned int bytes = makes_zeros(bio) ? left : min_t(unsigned int, left, LARGEST_REQUEST);
    const struct simclock_reply reply = ask(bio, SIMCLOCK_DISK_TRANSFER, bio->bi_iter.bi_size - left, bytes);

    left -= bytes;
    request->drained = reply.free_until;
    request->transferred = max_t(ktime_t, request->transferred, reply.time);
    if (left > 0 ? !reply.has_seeks : op_is_write(bio_op(bio))) {
      wait_for_room(request);
    }
  }
  return request;
}

static void move_sectors(struct bio* bio) {
  static struct simclock_buffer buffers[BIO_MAX_VECS];
  const enum simclock_request_kind kind = op_is_write(bio_op(bio)) ? SIMCLOCK_DISK_WRITE : SIMCLOCK_DISK_READ;
  const sector_t first_of_disk = simclock_disk_of(bio->bi_bdev)->first_sector;
  sector_t first = bio->bi_iter.bi_sector;
  size_t count = 0;
  struct bvec_iter position;
  struct bio_vec part;

  bio_for_each_bvec(part, bio, position) {
    simclock_fill_frames(part.bv_page, part.bv_offset, part.bv_len);
    buffers[count++] = (struct simclock_buffer){page_to_phys(part.bv_page) + part.bv_offset, part.bv_len};
    if (count == ARRAY_SIZE(buffers) || part.bv_len == position.bi_size) {
      simclock_ask(kind, first_of_disk + first, buffers, count * sizeof(*buffers));
      first = position.bi_sector + (part.bv_len >> SECTOR_SHIFT);
      count = 0;
    }
  }
}

// ext4 writes back the pages of just one file with each request.
static void note_written_back(struct bio* bio) {
  struct folio* const first = bio_op(bio) == REQ_OP_WRITE && bio_has_data(bio) ? page_folio(bio_page(bio)) : NULL;

  if (first && folio_test_writeback(first) && folio_mapping(first)) {
    simclock_note_saved_bytes(folio_inode(first));
  }
}

struct direct_transfer {
  struct bio* bio;
  struct address_space* file;
  u64 offset;
};

static struct direct_transfer announced;

void simclock_announce_direct(struct bio* next, struct address_space* file, u64 offset) {
  announced = (struct direct_transfer){next, file, offset};
}

// It has no file if it is for the cache. On a raw disk, only a direct transfer has pages that were lent to it.
static struct direct_transfer take_direct_transfer(struct bio* bio) {
  const struct direct_transfer last = announced;

  announced.bio = NULL;
  if (simclock_disk_of(bio->bi_bdev)->is_raw && (bio_flagged(bio, BIO_PAGE_PINNED) || bio_flagged(bio, BIO_CLONED))) {
    return (struct direct_transfer){bio, bio->bi_bdev->bd_mapping, bio->bi_iter.bi_sector << SECTOR_SHIFT};
  }
  return last.bio == bio ? last : (struct direct_transfer){};
}

static void submit(struct bio* bio) {
  const struct direct_transfer direct = take_direct_transfer(bio);
  struct request_in_flight* const request = join_queue(bio);

  if (bio->bi_status == BLK_STS_OK && !makes_zeros(bio)) {
    move_sectors(bio);
    note_written_back(bio);
    if (direct.file && op_is_write(bio_op(bio))) {
      simclock_note_overwrite(direct.file, direct.offset, bio->bi_iter.bi_size);
    } else if (direct.file) {
      simclock_note_read(direct.file, direct.offset, bio->bi_iter.bi_size);
    }
  }
  await_answer(request);
}

void simclock_note_allocation(struct super_block* mounted, u64 offset, u64 bytes, bool are_contents) {
  const struct simclock_disk* disk = simclock_disk_of(mounted->s_bdev);
  const struct simclock_sectors sectors = {.first = disk->first_sector + (offset >> SECTOR_SHIFT),
                                           .count = bytes >> SECTOR_SHIFT,
                                           .are_contents = are_contents,
                                           .disk = disk->number};

  if (!disk->is_raw) {
    simclock_tell(SIMCLOCK_DISK_ALLOCATED, 0, &sectors, sizeof(sectors));
  }
}

static const struct block_device_operations operations = {.submit_bio = submit};

static int __init add_simulated_disk(unsigned int number, char* text) {
  const int minors_of_each = 16;
  const char* name = strsep(&text, ":");
  struct simclock_disk* own = &simclock_disks[number];
  struct queue_limits limits = {.features = BLK_FEAT_WRITE_CACHE | BLK_FEAT_FUA};
  struct gendisk* disk;
  u64 sectors;
  int is_raw, rotates;

  if (sscanf(text, "%llu:%llu:%d:%d", &own->first_sector, &sectors, &is_raw, &rotates) != 4) {
    return -EINVAL;
  }
  own->number = number;
  own->is_raw = is_raw;
  limits.features |= rotates ? BLK_FEAT_ROTATIONAL : 0;
  if (is_raw) {
    limits.max_hw_discard_sectors = limits.max_write_zeroes_sectors = INT_MAX >> SECTOR_SHIFT;
  }
  disk = blk_alloc_disk(&limits, NUMA_NO_NODE);
  if (IS_ERR(disk)) {
    return PTR_ERR(disk);
  }
  disk->major = SCSI_DISK0_MAJOR;
  disk->first_minor = number * minors_of_each;
  disk->minors = 1;
  disk->flags |= number > 0 ? GENHD_FL_NO_PART : 0;
  disk->fops = &operations;
  disk->private_data = own;
  strscpy(disk->disk_name, name);
  set_capacity(disk, sectors);
  return add_disk(disk);
}

static int __init add_simulated_disks(void) {
  char* rest = disks;
  int error = 0;

  for (unsigned int number = 0; rest && !error; ++number) {
    error = add_simulated_disk(number, strsep(&rest, ","));
  }
  return error;
}
device_initcall(add_simulated_disks);
