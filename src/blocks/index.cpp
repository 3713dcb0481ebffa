#include "blocks/index.h"

#include <bit>
#include <utility>

#include "base/error.h"

namespace simclock::blocks {

BlockId& Index::bucket_of(Tables& tables, const Name& name) {
  const uint32_t buckets = std::atomic_ref(tables.shard_of(name).splits).load(std::memory_order_relaxed) + 1;
  const uint64_t wide = name.high & (2 * std::bit_floor(buckets) - 1);
  return tables.buckets[wide < buckets ? wide : wide - std::bit_floor(buckets)][name.low % kShards];
}

void Index::expect_bucket(Tables& tables, const Name& name) { __builtin_prefetch(&bucket_of(tables, name)); }

void Index::expect_entry(Tables& tables, const Name& name) {
  __builtin_prefetch(&tables.entries[std::atomic_ref(bucket_of(tables, name)).load(std::memory_order_relaxed)], 1);
}

BlockId Index::find() {
  for (BlockId block = bucket_of(name_); block != kZeros; block = tables_.entries[block].next) {
    if (Entry& entry = tables_.entries[block]; entry.name == name_) {
      add_reference(entry);
      return block;
    }
  }
  return kZeros;
}

void Index::split_a_bucket() {
  const uint32_t added = ++shard_.splits;
  for (BlockId block = std::exchange(tables_.buckets[added - std::bit_floor(added)][name_.low % kShards], kZeros);
       block != kZeros;) {
    Entry& entry = tables_.entries[block];
    block = std::exchange(entry.next, std::exchange(bucket_of(entry.name), block));
  }
}

BlockId Index::insert(Place place, uint32_t owner) {
  if (++shard_.entries > shard_.splits + 1) {
    split_a_bucket();
  }
  const BlockId block = shard_.free != kZeros ? shard_.free : ++tables_.header.last_block;
  ensure(block < kMostBlocks, "the guests of one host have more than the 4 TiB of distinct blocks that it can hold");
  Entry& entry = tables_.entries[block];
  shard_.free = std::exchange(entry.next, std::exchange(bucket_of(name_), block));
  entry.name = name_;
  entry.owner = owner;
  entry.references.store(1, std::memory_order_relaxed);
  entry.place.store(place, std::memory_order_release);
  tables_.slots[place].block = block;
  ++tables_.packs[pack_of(place)].live;
  ++tables_.owned[owner];
  return block;
}

Place Index::erase(BlockId block) {
  BlockId* link = &bucket_of(name_);
  for (; *link != block; link = &tables_.entries[*link].next) {
    ensure(*link != kZeros, "a block of a guest's file was freed twice");
  }
  Entry& entry = tables_.entries[block];
  *link = std::exchange(entry.next, std::exchange(shard_.free, block));
  --shard_.entries;
  --tables_.owned[entry.owner];
  return entry.place.exchange(kNowhere);
}

}  // namespace simclock::blocks
