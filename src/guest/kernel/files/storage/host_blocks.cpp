#include "guest/kernel/files/storage/host_blocks.h"

#include <cstring>

#include "base/disk_reserve.h"
#include "blocks/keeper.h"
#include "guest/kernel/files/storage/descriptor_cache.h"
#include "guest/kernel/files/storage/host_io.h"
#include "guest/kernel/files/storage/host_room.h"
#include "guest/machine/machine.h"
#include "guest/world.h"

namespace simclock::kernel {
namespace {

class CachedPacks final : public blocks::OpenPacks {
 public:
  int find(uint64_t serial) override { return descriptor_cache::find({kOwnerOfPacks, serial}); }
  void keep(uint64_t serial, int descriptor) override { descriptor_cache::insert({kOwnerOfPacks, serial}, descriptor); }
};

template <class Work>
void use_store(const char* doing, Work work) {
  const machine::Machine::WorkerScope scope;
  try {
    work(blocks::host_store());
  } catch (const NoRoom&) {
    end_worker_for_full_disk();
  } catch (const std::system_error& error) {
    errno = error.code().value();
    if (is_lack_of_room(error)) {
      end_worker("its disk has no room for its guests' files in " + guest::world().folders().scratch.native() + ": " +
                     strerrordesc_np(error.code().value()),
                 WorkerExit::kDiskRefusedFiles);
    }
    host_failed(doing, "a file in " + guest::world().folders().scratch.native());
  } catch (const std::exception& error) {
    end_worker(error.what());
  }
}

}  // namespace

void store_blocks(ByteView bytes, GuestId guest, std::span<BlockId> blocks) {
  use_store("write", [&](const blocks::Store& store) {
    while (!blocks.empty()) {
      const size_t done = store.put(bytes, guest, blocks);
      done == 0 ? blocks::Keeper(store).make_room() : void();
      bytes = bytes.subspan(done * blocks::kBlockBytes);
      blocks = blocks.subspan(done);
    }
  });
}

void read_stored_blocks(std::span<const BlockId> blocks, MutableByteView bytes) {
  use_store("read", [&](const blocks::Store& store) {
    CachedPacks packs;
    store.read(blocks, bytes, packs);
  });
}

void read_part_of_block(BlockId block, size_t offset, MutableByteView bytes) {
  use_store("read", [&](const blocks::Store& store) {
    CachedPacks packs;
    store.read_part(block, offset, bytes, packs);
  });
}

void close_removed_packs() {
  static uint64_t removed = 0;
  if (const uint64_t now = blocks::host_store().packs_removed(); std::exchange(removed, now) != now) {
    descriptor_cache::forget_all_of(kOwnerOfPacks);
  }
}

}  // namespace simclock::kernel
