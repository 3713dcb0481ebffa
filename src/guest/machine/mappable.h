#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "base/result.h"
#include "base/time.h"
#include "guest/machine/layout.h"

namespace simclock::machine {

// A file that can be mapped into a guest. Its mappings keep it alive, and a restore maps it again through this.
class Mappable {
 public:
  virtual ~Mappable() = default;

  // A host descriptor for the contents, good in all the guest's host processes until the next file operation.
  // If it becomes one of another file, with the same bytes, Machine::map_again must be called.
  virtual Result<int> host_descriptor(bool for_writing) = 0;
  // That file may be a cache, which has only the bytes that the first of these has asked for, or `before_store`.
  // Either may call Machine::watch_loads_again, to make room. The second says whether so many are worth it at a fault.
  virtual void before_load(uint64_t /*offset*/, uint64_t /*length*/) {}
  [[nodiscard]] virtual bool is_worth_loading(uint64_t /*offset*/, uint64_t /*length*/) const { return true; }
  // For uses that are not watched. From now on it must have all its bytes.
  virtual void hold_whole(bool /*takes_stores*/) {}

  // What /proc/self/maps shows. The inode number also tells futexes in shared mappings apart.
  [[nodiscard]] virtual std::string guest_path() const = 0;
  [[nodiscard]] virtual uint64_t inode_number() const = 0;
  // Linux joins neighbouring mappings that have the same.
  [[nodiscard]] virtual const void* open_file() const { return this; }

  // Only for a host file that can never change.
  [[nodiscard]] virtual std::optional<uint64_t> checksum() const { return std::nullopt; }
  // Once it is marked, it must call Machine::forget_changed_code when it is written to, or is mapped to be written to.
  virtual void mark_as_translated() {}
  [[nodiscard]] virtual bool is_translated() const { return false; }
  [[nodiscard]] virtual bool is_mapped_for_writing() const { return false; }
  [[nodiscard]] virtual bool is_in_memory() const { return false; }

  // While the first holds, a program may use only the bytes for which the second does. When that ceases for any, it
  // must call Machine::watch_loads_again. The third gives those of its bytes that are in these pages of the cache.
  [[nodiscard]] virtual bool watches_loads() const { return false; }
  [[nodiscard]] virtual bool is_at_hand(uint64_t /*offset*/, uint64_t /*length*/) const { return true; }
  [[nodiscard]] virtual Range offsets_of_cached(Range /*pages*/) const { return {}; }
  // For a call that uses whole pages which may not be at hand: how many of the bytes the disk gives before it fails,
  // and when it has answered.
  struct Fetched {
    uint64_t bytes = 0;
    Instant at = Instant::min();
  };
  virtual Fetched fetch(uint64_t /*offset*/, uint64_t length) { return {length}; }

  // For a fork of a shared mapping: the same, but with none of its pages in use. Null if the child may have this one.
  virtual std::shared_ptr<Mappable> for_child() { return nullptr; }

  // A part of a mapping of it gains or loses its lock, or changes under one.
  virtual void on_lock_change() {}

  // mprotect is about to make a shared mapping of it writable.
  virtual void on_writable() {}
  // While the first holds, a shared mapping may store only to the bytes for which the second does. When that ceases for
  // any, it must call Machine::watch_stores_again.
  [[nodiscard]] virtual bool watches_stores() const { return false; }
  [[nodiscard]] virtual bool is_ready_for_stores(uint64_t /*offset*/, uint64_t /*length*/) const { return true; }
  // Comes before any watched byte changes, and again for the same bytes at least after Machine::watch_stores_again.
  virtual void before_store(uint64_t /*offset*/, uint64_t /*length*/) {}
  // Whether checkpoints rely on that, so that it should come for few bytes besides those that do change.
  [[nodiscard]] virtual bool tracks_stores() const { return false; }
  // For stores to whole pages that may not be ready. Gives how many of the bytes lie in the file and have room.
  virtual uint64_t take_room(uint64_t /*offset*/, uint64_t length) { return length; }
  // The same for any other use of them, which takes room only in a mount in memory.
  virtual uint64_t fill_holes(uint64_t /*offset*/, uint64_t length) { return length; }
};

}  // namespace simclock::machine
