#pragma once

#include <map>
#include <memory>

#include "guest/kernel/sysv/message_queues.h"
#include "guest/kernel/sysv/object_table.h"
#include "guest/kernel/sysv/semaphores.h"
#include "guest/kernel/sysv/shared_segments.h"

namespace simclock::kernel {

// One guest's System V objects.
struct SystemV {
  ObjectTable<MessageQueue> queues;
  ObjectTable<SemaphoreSet> semaphore_sets;
  ObjectTable<SharedSegment> segments;
  // By user, what POSIX queues may hold. Each of those shares its user's sum, since it may outlast a boot's record.
  std::map<uint32_t, std::shared_ptr<uint64_t>> posix_queue_bytes;

  // From whichever set of semaphores it waits for.
  void remove_sleeper(const Thread& thread);
};

}  // namespace simclock::kernel
