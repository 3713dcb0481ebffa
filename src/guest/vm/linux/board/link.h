// SPDX-License-Identifier: GPL-2.0 OR MIT
// The memory that one VM's kernel shares with its worker. They take turns, and only one of them runs at a time.
#pragma once

#include "translation.h"
#include "wire.h"

// The kernel's last argument, if its memory file holds a checkpoint. It then repeats the SIMCLOCK_ADVANCE of that.
#define SIMCLOCK_RESUME "resume"

enum { SIMCLOCK_MAX_HOST_PROCESSES = 1024 };
enum { SIMCLOCK_KERNELS_TURN, SIMCLOCK_WORKERS_TURN };

struct simclock_answer {
  struct simclock_reply reply;
  __u64 size;
  __u8 payload[SIMCLOCK_MAX_PAYLOAD];
};

// A packet that the kernel is to take when its clock comes to `due`, unless that ends its grant.
struct simclock_arrival {
  __u64 due;
  __u64 acts_at;  // The stack may not have it before this.
  __u32 size;     // Of the bytes that follow.
};

// What the kernel needs to tell when the uplink is full, until the packets that it sends next come to the front.
// Room is counted in packets or in bytes, beyond what one full packet needs.
struct simclock_uplink {
  __s64 spare_room;
  __u32 is_in_packets;
  __u32 count, passed;  // Of the starts.
  struct {
    __u64 at;
    __u64 room;
  } starts[256];  // Of the first packets that wait, each of which then leaves that much room.
};

struct simclock_link {
  struct simclock_workspace workspace;
  __u32 turn;  // A futex.
  __u32 request_bytes;
  __u32 arrival_bytes;
  __u32 arrivals_taken, arrival_bytes_taken;
  __s32 pids[SIMCLOCK_MAX_HOST_PROCESSES];  // Of the kernel's processes. A 0 ends them.
  struct simclock_uplink
      uplink;  // As of the last answer to SIMCLOCK_ADVANCE or SIMCLOCK_SEND, and what was sent since.
  struct simclock_answer answer;                             // To the last request, if that gets one.
  __u64 requests[2 * SIMCLOCK_MAX_PAYLOAD / sizeof(__u64)];  // Each is a simclock_request, and then its payload.
  __u64 arrivals[4 * SIMCLOCK_MAX_PAYLOAD / sizeof(__u64)];  // They hold until the next SIMCLOCK_ADVANCE.
};

// What an entry of either list takes.
#define SIMCLOCK_ROOM_FOR(header) (sizeof(header) + ((__u64)(header).size + 7) / 8 * 8)
