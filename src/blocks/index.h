#pragma once

#include "blocks/tables.h"

namespace simclock::blocks {

// Finds blocks by name. It holds the lock of that name's shard while it exists.
//
// The buckets grow by linear hashing, one at a time, so a small store touches little memory and a large one never
// pauses.
class Index {
 public:
  Index(Tables& tables, const Name& name)
      : tables_(tables), name_(name), shard_(tables.shard_of(name)), locked_(tables, shard_.lock) {}

  // These begin to fetch, in turn, what a search for that name will need. They take no lock, and may fetch in vain.
  static void expect_shard(Tables& tables, const Name& name) { __builtin_prefetch(&tables.shard_of(name), 1); }
  static void expect_bucket(Tables& tables, const Name& name);
  static void expect_entry(Tables& tables, const Name& name);

  // Both give a new reference. The first gives kZeros if there is no such block.
  [[nodiscard]] BlockId find();
  // It also fills that slot, and counts the block among its pack's.
  [[nodiscard]] BlockId insert(Place place, uint32_t owner);
  // Once its last reference has gone. Returns where it was.
  Place erase(BlockId block);

 private:
  [[nodiscard]] static BlockId& bucket_of(Tables& tables, const Name& name);
  [[nodiscard]] BlockId& bucket_of(const Name& name) const { return bucket_of(tables_, name); }
  void split_a_bucket();

  Tables& tables_;
  Name name_;
  Shard& shard_;
  Locked locked_;
};

inline void add_reference(Entry& entry) {
  if (entry.references.load(std::memory_order_relaxed) < Entry::kForever) {
    entry.references.fetch_add(1, std::memory_order_relaxed);
  }
}

}  // namespace simclock::blocks
