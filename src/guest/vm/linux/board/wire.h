// SPDX-License-Identifier: GPL-2.0 OR MIT
// What a VM's kernel and its worker say to each other. The kernel asks, and stands still until it has the reply.
// Times are the VM's own CLOCK_MONOTONIC, in nanoseconds.
#pragma once

#include <linux/types.h>

enum {
  SIMCLOCK_LINK_FD = 3,  // A simclock_link.
  SIMCLOCK_MEMORY_FD = 4,
  SIMCLOCK_TRANSLATIONS_FD = 5,
  SIMCLOCK_SHARED_FILES_FD = 6,
  SIMCLOCK_ORDER_SIGNAL = 40,  // A real-time one, since those queue.
  SIMCLOCK_MAX_ORDERS = 64,    // That init has yet to obey. The worker keeps the rest.
  SIMCLOCK_MAX_DISKS = 32,
  SIMCLOCK_MAX_PAYLOAD = 32768,
  SIMCLOCK_LAST_BYTES = 4096,
};

enum simclock_request_kind {
  SIMCLOCK_ADVANCE,  // May the clock move to `time`? The reply is GO, PACKET, ORDER, FINISH, POWER_LOST or SAVE.
  SIMCLOCK_SEND,     // The payload leaves now. The reply's `time` is when the NIC has room for another.
  SIMCLOCK_SENT,     // The same with no reply, for a packet to a known host. `time` is when it has room.
  SIMCLOCK_CPUID,    // The payload is eax, ebx, ecx and edx, and so is the reply's.
  SIMCLOCK_STDOUT,   // These five get no reply.
  SIMCLOCK_STDERR,
  SIMCLOCK_WRITER,        // The payload is the simclock_writer of the output that follows.
  SIMCLOCK_WRITER_ENDED,  // `time` is its pid. The payload is one byte, which is 1 if a signal has ended it.
  SIMCLOCK_CONTROL,       // From init.
  SIMCLOCK_ASSERTION,  // A write to /dev/antithesis. `time` has the writer's family above its pid. There is no reply.
  SIMCLOCK_CHANGE,     // The payload is a simclock_change. There is no reply.
  // As Services::on_parting_words has them: at most SIMCLOCK_LAST_BYTES of a write. The rest is as for ASSERTION.
  SIMCLOCK_PARTING_WORDS,
  // These get no reply, and `time` is the pid of a process that init has started.
  SIMCLOCK_DIED,          // It is bound to exit, with the 32-bit status that is the payload.
  SIMCLOCK_CHILD_DIED,    // The payload is a simclock_child_death.
  SIMCLOCK_COMMAND_RUNS,  // One of its family has begun a program. The payload is a 32-bit sum of the arguments.
  SIMCLOCK_STRUCK,        // The payload is one byte: a signal, as Services::on_signal_from_another has it.
  SIMCLOCK_LISTENS,       // One of its family does, on a TCP port that other guests can reach. See simclock_listener.
  SIMCLOCK_FAMILY_ENDED,  // It has ended, and so has all that descends from it.
  SIMCLOCK_SIGNAL_SPENT,  // The payload is one byte: a signal from init, as Services::on_signal_spent has it.
  // A program is held up by pages that the host had dropped. It depends on real time. The reply is empty.
  SIMCLOCK_REMAPPING,
  SIMCLOCK_CLOCK_KEPT,  // A program has been refused a change to the clock. There is no reply.
  SIMCLOCK_IS_LISTED,   // The reply's `time` is 1 if the names of the guest whose number is `time` resolve just now.

  // The payload is a simclock_code_page. The reply's `time` is the page's place in `entries`, or is
  // SIMCLOCK_MAX_CODE_PAGES if the instruction needs the next page.
  SIMCLOCK_TRANSLATE,
  SIMCLOCK_TELLTALE,      // The reply's `time` is 1 if the payload starts with an instruction that tells of the host.
  SIMCLOCK_PRICE,         // For the thread that `time` stands for: a simclock_spell, answered by a simclock_allowance.
  SIMCLOCK_THREAD_ENDED,  // That thread has. There is no reply.
  SIMCLOCK_STRING,        // It ran this simclock_string. The reply's `time` is the work beyond that of cached bytes.
  SIMCLOCK_CALL,          // The reply's `time` is the price of the system call whose number is `time`.

  // For these the payload is a path. The reply's `time` is a negated errno if it failed.
  SIMCLOCK_FILE_STATUS,  // The reply's payload is a simclock_file_status.
  SIMCLOCK_FILE_LINK,    // The reply's payload is the target.
  SIMCLOCK_FILE_LIST,    // Entries from number `time` on: each a 64-bit inode, a DT_ byte, a name and a zero.
  SIMCLOCK_FILE_OPEN,    // The reply's `time` is a handle, which needs no closing.
  SIMCLOCK_FILE_READ,    // The payload is a 32-bit handle instead. The reply has the most that fits from offset `time`.
  SIMCLOCK_FILE_SPEND_WARMTH,  // The payload is a simclock_file_pages. It gives how many of them were named before.
  SIMCLOCK_FILE_SHARE,    // For a handle's number: it fills the chunk with offset `time`, and gives the file's first.
  SIMCLOCK_FILE_WRITTEN,  // A program's bytes have reached a given file's copy. `time` is its generation, then inode.

  // For `time` bytes. The reply's `time` is when the disk answers, and its `free_until` when the queue will be empty.
  // The payload of these three is a simclock_sectors. The sectors of all the disks are numbered in one row.
  SIMCLOCK_DISK_TRANSFER,
  SIMCLOCK_DISK_FLUSH,
  SIMCLOCK_DISK_RETIME,      // The reply's `time` stands for `time`, which one of those two gave before a change.
  SIMCLOCK_DISK_FLIP,        // The disks' bit number `time` has been flipped when the reply comes.
  SIMCLOCK_DISK_ALLOCATED,   // The payload is a simclock_sectors. There is no reply.
  SIMCLOCK_DISK_FIND_DATA,   // From `time` to `free_until`, the reply has the first pages with data in those sectors.
  SIMCLOCK_NEXT_CORRUPTION,  // The reply's payload is for init.

  // The payload of these is a simclock_file_bytes. Only the last gets a reply, whose `time` is 1 if there are any.
  SIMCLOCK_BYTES_FLIPPED,
  SIMCLOCK_BYTES_READ,
  SIMCLOCK_BYTES_REPLACED,
  SIMCLOCK_FIND_UNREAD_FLIPS,

  // The payload lists the simclock_buffers of the sectors from number `time` on. They have moved when the reply comes.
  SIMCLOCK_DISK_WRITE,
  SIMCLOCK_DISK_READ,

  // After SAVE. The payload lists simclock_buffers that are as at the last, in rising order. There is no reply.
  SIMCLOCK_UNCHANGED,

  // After a second POWER_LOST, for each file in ext4's cache. These get no reply, and `time` is a sector's number in
  // the file.
  SIMCLOCK_LAST_FILE,    // The payload is a simclock_last_file.
  SIMCLOCK_LAST_EXTENT,  // The payload is the simclock_sectors where it lies on the disk.
  SIMCLOCK_LAST_PAGE,    // The payload is a page that is dirty, or on its way to the disk.

  // The kernel's last words. If it ends without any, the host has ended it.
  SIMCLOCK_STOPPED,      // By the guest's own doing, which the payload describes.
  SIMCLOCK_HOST_FAILED,  // The payload says how, and `time` is the host's errno or 0.
};

struct simclock_writer {
  __u64 age_ns;
  __s32 family;       // The pid of the process that init started, and that it descends from.
  __s32 lineage[15];  // Its own pid, its parent's, and so on.
};

// See kernel::ChildDeath.
struct simclock_child_death {
  __u64 signals_from_kin, own_signals;
  __s32 pid, status, sent_away_by;
  __u32 command;
  __u8 has_execed, is_orphan, has_listened, is_below_a_listener, is_spare;
};

struct simclock_listener {
  __u32 command, port;
};

enum simclock_change_kind {
  SIMCLOCK_BYTES_CHANGE,      // The family is about to change the file's bytes or size.
  SIMCLOCK_METADATA_CHANGED,  // It has changed a folder's names or a mode, in `transaction`.
  SIMCLOCK_MEMORY_CHANGED,    // Or anything in a tmpfs.
  SIMCLOCK_FILE_LEAVES,       // The kernel forgets the file. What is unsaved of it shares the fate of `transaction`.
  SIMCLOCK_UNSAVED_LOST,      // What is unsaved of the file may never be saved.
  SIMCLOCK_FILE_DAMAGED,
  SIMCLOCK_JOURNAL_ENDED,  // Nothing more is committed. Each file with anything unsaved has just been told of.
};

struct simclock_change {
  __u32 kind;
  __s32 family;
  __u32 disk, inode, generation;
  __u32 transaction, committed;
  __u32 was_saved;  // The disk has all of the file's earlier changes, but for those that were told of as lost.
};

struct simclock_sectors {
  __u64 first;
  __u64 count;
  __u64 bypass_cache;  // Of a write: it needs no flush.
  __u64 are_contents;  // Of an allocation: they are a regular file's.
  __u64 disk;
  __u64 is_written;
  __u64 become_zeros;   // Of a write: the worker does that.
  __u64 awaits_medium;  // Of a write that needs no flush: it takes as long as one.
  __u64 is_of_init;
};

struct simclock_file_bytes {
  __u64 disk;
  __u64 file;  // 0 for a raw disk.
  __u64 offset;
  __u64 count;
};

struct simclock_buffer {
  __u64 address;  // In physical memory.
  __u64 bytes;
};

struct simclock_last_file {
  __u32 inode, generation;
  __u64 size;
  __u64 disk;
  __u64 is_committed;  // The journal has its size, and all its extents.
};

// Where init puts what stands in for the library of Antithesis's SDKs.
#define SIMCLOCK_SDK_LIBRARY "/dev/simclock/voidstar"

// Init's ioctls on /dev/simclock/control.
enum {
  SIMCLOCK_TAKE_CORRUPTION = 0x5c00,  // Into SIMCLOCK_MAX_PAYLOAD bytes. It gives the size.
  SIMCLOCK_FLIP_BIT,                  // EXDEV if the file is not on a disk.
  SIMCLOCK_FIND_DATA,
  SIMCLOCK_ASK_IF_LISTED,  // It takes a guest, and gives what SIMCLOCK_IS_LISTED does.
};
// It sets both ends to those of a file's first run of data from `end` on. A raw disk's data are its pages that hold
// anything but zeros.
struct simclock_data {
  __u64 descriptor;
  __u64 start, end;
};
struct simclock_flip {
  __u64 descriptor;
  __u64 bit;
};

// Marks in a handle.
enum {
  SIMCLOCK_FILE_IS_PROGRAM = 1 << 27,
  SIMCLOCK_FILE_MAPS_FREELY = 1 << 28,
  SIMCLOCK_FILE_IS_ON_DISK = 1 << 29,
  SIMCLOCK_FILE_BEGINS_COLD = 1 << 30,
  SIMCLOCK_FILE_MARKS = 15 << 27,
};

struct simclock_file_pages {
  __u64 handle;
  __u64 first;
  __u64 count;
};

struct simclock_file_status {
  __u64 mode;
  __u64 size;
  __u64 modified;  // In seconds since 1970.
  __u64 uid, gid;
  __u64 links;  // 0 means 1.
  __u64 inode;  // Above all of ext4's.
};

// What the guest has used by a request's `now`, and how it stands while the clock makes its next move.
struct simclock_usage {
  __u64 cpu_ns, user_ns, run_queue_ns, disk_wait_ns;
  __u64 busy_for, is_in_user_code, queued, disk_waiters;
  __u64 held_pages, cached_pages, dirty_pages;
};

static inline void simclock_use_for(struct simclock_usage* usage, __u64 ns) {
  usage->cpu_ns += ns < usage->busy_for ? ns : usage->busy_for;
  usage->user_ns += ns * usage->is_in_user_code;
  usage->run_queue_ns += ns * usage->queued;
  usage->disk_wait_ns += ns * usage->disk_waiters;
}

struct simclock_request {
  __u32 kind;
  __u32 size;  // Of the payload.
  __u64 time;
  __u64 now;
  __u64 system_calls;
  __u64 tcp_retransmits;
  __u64 tcp_timeouts;
  __u64 work;         // All that programs' own code has cost, whether or not they paid for it.
  __u64 is_nic_full;  // It can take no packet until it has found memory for the last.
  struct simclock_usage usage;
};

enum simclock_reply_kind {
  SIMCLOCK_GO,
  SIMCLOCK_PACKET,  // The first of the link's arrivals is due.
  SIMCLOCK_FINISH,  // The run is over: init gets SIGPWR.
  SIMCLOCK_ORDER,   // Init gets SIMCLOCK_ORDER_SIGNAL, with the payload's 64 bits as its value.
  SIMCLOCK_POWER_LOST,
  SIMCLOCK_SAVE,        // A checkpoint is to be taken. The kernel tells what is UNCHANGED, and asks again.
  SIMCLOCK_KNOWN_HOST,  // The uplink has taken the packet, as it will all others to that address.
  SIMCLOCK_NO_HOST,     // No guest has the address that a packet was sent to.
  SIMCLOCK_NO_NETWORK,  // Nor is it in the sender's network.
  SIMCLOCK_IO_ERROR,    // The disk's request fails.
};

// In picoseconds. While they are 0, programs pay only a flat price for each call.
struct simclock_prices {
  __u64 cycle;
  __u64 clock_read;
  __u64 byte_copied;
  __u64 cold_byte_copied;
  __u64 warm_copy_bytes;  // A call's further bytes are cold.
  __u64 polled_file, wake_up, context_switch, core_wake, cache_refill, local_message, connection, file_page;
  __u64 page_touched, page_freed, page_forked, signal, thread, fork, exec, exit;
  __u64 packet_sent, packet_received, packet_offloaded;
  __u64 segments_in_a_train;             // A count.
  __u64 longest_flood, flood_for_a_gap;  // As in a process guest's scheduler. The second is a ratio.
};

struct simclock_reply {
  __u64 kind;
  __u64 time;                     // Where the clock now stands. It is later than was asked only after a pause.
  __u64 free_until;               // The clock may move to any earlier instant without asking.
  __u64 holds_programs;           // Init has orders to obey first.
  __u64 counts_programs;          // They run as translations, and not in place.
  __u64 writeback;                // Everything is synced this long after the oldest unsynced write. 0 for never.
  __u64 room_at;                  // If not 0, the full uplink has changed, and will have room then instead.
  __u64 has_disk_changed;         // Ask DISK_RETIME at once about each instant that the disk has given.
  __u64 has_unread_flips;         // So the worker must hear which bytes programs read and replace.
  __u64 has_seeks;                // So the rest of the request is not to wait for others' turns.
  struct simclock_prices prices;  // From now on.
};
