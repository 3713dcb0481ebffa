// SPDX-License-Identifier: GPL-2.0
// Stands in for hostfs's calls to the host. The worker answers instead, with what it shows to process guests.
#include <linux/fs.h>
#include <linux/slab.h>
#include <linux/unaligned.h>

#define stat_file simclock_stat_file
#define access_file simclock_access_file
#define open_file simclock_open_file
#define read_file simclock_read_file
#define close_file simclock_close_file
#define replace_file simclock_replace_file
#define fsync_file simclock_fsync_file
#define hostfs_do_readlink simclock_read_link

#include "../../../../fs/hostfs/hostfs.h"
#include "board.h"

static const struct simclock_answer* ask_about(enum simclock_request_kind kind, const char* path, u64 position) {
  return simclock_ask(kind, position, path, strlen(path));
}

static int result_of(const struct simclock_answer* answer) { return (int)answer->reply.time; }

int simclock_stat_file(const char* path, struct hostfs_stat* status, int unused) {
  const struct simclock_answer* answer = ask_about(SIMCLOCK_FILE_STATUS, path, 0);
  const struct simclock_file_status* told = (const void*)answer->payload;
  const struct hostfs_timespec time = {.tv_sec = told->modified};
  const u64 size = S_ISDIR(told->mode) ? PAGE_SIZE : told->size;

  *status = (struct hostfs_stat){.ino = told->inode,
                                 .mode = told->mode,
                                 .nlink = told->links ?: 1,
                                 .uid = told->uid,
                                 .gid = told->gid,
                                 .size = size,
                                 .atime = time,
                                 .mtime = time,
                                 .ctime = time,
                                 .blocks = DIV_ROUND_UP(size, 512)};
  return result_of(answer);
}

// Opening is what finds out.
int simclock_access_file(char* path, int read, int write, int execute) { return 0; }

int simclock_open_file(char* path, int read, int write, int append) {
  return write ? -EROFS : result_of(ask_about(SIMCLOCK_FILE_OPEN, path, 0));
}

void simclock_close_file(void* handle) {}
int simclock_replace_file(int handle, int same_handle) { return 0; }
int simclock_fsync_file(int handle, int only_data) { return 0; }

// Pages are asked for one at a time, and mostly in order.
int simclock_read_file(int handle, unsigned long long* offset, char* into, int length) {
  static struct simclock_answer ahead;
  static int ahead_handle = -1;
  static u64 ahead_offset;

  if (handle != ahead_handle || *offset < ahead_offset || *offset + length > ahead_offset + ahead.size) {
    const struct simclock_answer* answer = simclock_ask(SIMCLOCK_FILE_READ, *offset, &handle, sizeof(handle));

    memcpy(ahead.payload, answer->payload, answer->size);
    ahead.size = answer->size;
    ahead_handle = handle;
    ahead_offset = *offset;
  }
  length = min_t(u64, length, ahead_offset + ahead.size - *offset);
  memcpy(into, ahead.payload + (*offset - ahead_offset), length);
  *offset += length;
  return length;
}

int simclock_read_link(char* path, char* into, int room) {
  const struct simclock_answer* answer = ask_about(SIMCLOCK_FILE_LINK, path, 0);
  const int length = min_t(int, answer->size, room);

  memcpy(into, answer->payload, length);
  if (length < room) {
    into[length] = '\0';
  }
  return result_of(answer) < 0 ? result_of(answer) : length;
}

int simclock_list_folder(const char* path, struct dir_context* listing) {
  // Handing over an entry may ask the worker something else, so the answer is copied.
  char* entries = kmalloc(SIMCLOCK_MAX_PAYLOAD, GFP_KERNEL);
  size_t size, at;
  int result;

  if (!entries) {
    return -ENOMEM;
  }
  do {
    const struct simclock_answer* answer = ask_about(SIMCLOCK_FILE_LIST, path, listing->pos);

    result = result_of(answer);
    size = answer->size;
    memcpy(entries, answer->payload, size);
    for (at = 0; at < size; listing->pos++) {
      const char* name = entries + at + sizeof(u64) + 1;

      if (!dir_emit(listing, name, strlen(name), get_unaligned((u64*)(entries + at)), name[-1])) {
        break;
      }
      at = name + strlen(name) + 1 - entries;
    }
  } while (size > 0 && at == size);
  kfree(entries);
  return result;
}
