#pragma once

#include "servers.h"

namespace corvid {

// The member of `group` that this client reads from.
inline ServerId reader_of(uint32_t group, const Options& options) {
  return group * kMembers + (options.client + group) % kMembers;
}

// Waits for replication, stores this client's share of the keys on all three members, and opens every connection
// that the loaded phase needs. Returns how many keys it stored. Throws if `deadline` passes.
uint32_t start_up(const Options& options, Values& values, Servers& servers, Time deadline);

}  // namespace corvid
