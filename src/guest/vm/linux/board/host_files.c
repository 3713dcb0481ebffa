// SPDX-License-Identifier: GPL-2.0
// Makes the host's files look the same on every host that has the same contents.
#include <linux/fs.h>
#include <linux/list_sort.h>
#include <linux/siphash.h>
#include <linux/slab.h>

#include "../../../../fs/hostfs/hostfs.h"
#include "board.h"

static u64 number_for(const char* name) {
  static const siphash_key_t key;

  return siphash(name, strlen(name), &key) >> 16 | 1;
}

void simclock_mask_status(const char* path, struct hostfs_stat* status) {
  // Python checks its compiled files against their sources' times, which a package sets alike everywhere.
  const bool keeps_time = S_ISREG(status->mode) && !str_has_prefix(path, "//proc/");
  const struct hostfs_timespec time = {.tv_sec = keeps_time ? status->mtime.tv_sec : 0};
  const u64 size = S_ISDIR(status->mode) ? PAGE_SIZE : status->size;
  // The host has the last word on who may read, so what its owner may do is offered to everyone.
  const unsigned int access = (status->mode & S_IRUSR ? S_IRUGO : 0) | (status->mode & S_IXUSR ? S_IXUGO : 0);

  *status = (struct hostfs_stat){.ino = number_for(path),
                                 .mode = (status->mode & S_IFMT) | access | S_IWUSR,
                                 .nlink = 1,
                                 .size = size,
                                 .atime = time,
                                 .mtime = time,
                                 .ctime = time,
                                 .blocks = DIV_ROUND_UP(size, 512)};
}

struct entry {
  struct list_head link;
  unsigned int type;
  char name[];
};

static int compare_names(void* unused, const struct list_head* a, const struct list_head* b) {
  return strcmp(list_entry(a, struct entry, link)->name, list_entry(b, struct entry, link)->name);
}

void simclock_list_in_order(void* folder, struct dir_context* listing) {
  unsigned long long host_position, host_number;
  struct entry *entry, *next;
  unsigned int type;
  loff_t position = 0;
  const char* name;
  int length;
  LIST_HEAD(entries);

  while ((name = read_dir(folder, &host_position, &host_number, &length, &type))) {
    entry = kmalloc(struct_size(entry, name, length + 1), GFP_KERNEL | __GFP_NOFAIL);
    entry->type = type;
    memcpy(entry->name, name, length + 1);
    list_add(&entry->link, &entries);
  }
  list_sort(NULL, &entries, compare_names);
  list_for_each_entry_safe(entry, next, &entries, link) {
    if (position++ == listing->pos &&
        dir_emit(listing, entry->name, strlen(entry->name), number_for(entry->name), entry->type)) {
      listing->pos++;
    }
    kfree(entry);
  }
}
