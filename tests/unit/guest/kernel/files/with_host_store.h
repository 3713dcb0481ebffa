#pragma once

#include <gtest/gtest.h>

#include "guest/kernel/files/storage/cache_share.h"
#include "guest/kernel/files/storage/descriptor_cache.h"
#include "guest/kernel/files/storage/host_blocks.h"
#include "guest/world.h"
#include "support/scratch_folder.h"

namespace simclock::kernel {

// What a worker sets up for its guests' files.
class WithHostStore : public ::testing::Test {
 protected:
  WithHostStore() {
    descriptor_cache::prepare();
    CacheShare::prepare();
    guest::set_world(world_);
    renew_store();
  }

  // Nothing may refer to the old one.
  void renew_store() {
    descriptor_cache::forget_all_of(kOwnerOfPacks);
    blocks::set_host_store(store_.emplace(blocks::Store::create(scratch_.path, 1)));
  }

  simclock::ScratchFolder scratch_;
  guest::World world_{{}, {.scratch = scratch_.path}, {}};
  std::optional<blocks::Store> store_;
};

}  // namespace simclock::kernel
