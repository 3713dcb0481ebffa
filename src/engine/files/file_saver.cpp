#include "engine/files/file_saver.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include "blocks/keeper.h"
#include "engine/files/final_packs.h"

namespace simclock::engine {

using blocks::kBlockBytes;
using records::FileStep;

FileSaver::FileSaver(const std::filesystem::path& scratch, uint32_t worker, Record record)
    : folder_(scratch / fmt::format("left-{}", worker)), worker_(worker), record_(std::move(record)) {}

void FileSaver::save(uint32_t local, GuestId id, guest::Guest& guest) {
  local_ = local;
  guest_ = id;
  guest.export_files(*this);
  if (failure_) {
    std::rethrow_exception(failure_);
  }
}

void FileSaver::begin(std::string_view path, uint32_t mode) {
  is_regular_ = S_ISREG(mode);
  if (!failure_) {
    record_({local_, FileStep::Kind::kBegin, mode, as_view(path)});
  }
}

void FileSaver::record_id(const ContentId& id) {
  record_({local_, FileStep::Kind::kOnHosts, id.size, bytes_of(std::array{id.low, id.high})});
}

bool FileSaver::end_by_reference(const ContentId& id, bool is_sent) {
  const bool is_known = is_sent || ids_.contains(id);
  if (is_known && !failure_) {
    record_id(id);
  }
  return is_known;
}

void FileSaver::contents(uint64_t offset, ByteView bytes) try {
  if (!is_regular_ && !failure_) {
    return record_({local_, FileStep::Kind::kContents, offset, bytes});
  }
  while (!bytes.empty() && !failure_) {
    const uint64_t block = offset / kBlockBytes;
    const ByteView part = bytes.first(std::min(bytes.size(), kBlockBytes - offset % kBlockBytes));
    if (open_block_ != block) {
      close_block();
    }
    if (part.size() == kBlockBytes) {
      put_block(block, part.data());
    } else {
      open_block_ = block;
      copy_bytes(part, &block_[offset % kBlockBytes]);
    }
    offset += part.size();
    bytes = bytes.subspan(part.size());
  }
} catch (const std::exception&) {
  failure_ = std::current_exception();
}

void FileSaver::stored_blocks(uint64_t first, std::span<const blocks::BlockId> blocks) {
  for (const blocks::BlockId block : blocks) {
    add_block(first++, block);
  }
}

void FileSaver::close_block() {
  if (const auto block = std::exchange(open_block_, std::nullopt)) {
    put_block(*block, block_.data());
    block_ = {};
  }
}

void FileSaver::put_block(uint64_t number, const uint8_t* bytes) {
  for (;; blocks::Keeper(store_).make_room()) {
    if (const auto block = store_.put(bytes, guest_)) {
      return add_block(number, *block);
    }
  }
}

void FileSaver::add_block(uint64_t number, blocks::BlockId block) {
  if (block == blocks::kZeros) {
    return;
  }
  summer_.add_sum(number, store_.sum_of(block));
  if (extents_.size() == last_file().extents_end || extents_.back().first_block + extents_.back().count != number) {
    extents_.push_back({number});
  }
  ++extents_.back().count;
  blocks_.push_back(block);
}

void FileSaver::end(uint64_t size) try {
  if (failure_) {
    return;
  }
  if (!is_regular_ || size == 0) {
    return record_({local_, FileStep::Kind::kEnd, size});
  }
  close_block();
  const ContentId id = summer_.finish(size);
  if (ids_.insert(id).second) {
    files_.push_back({id, extents_.size(), blocks_.size()});
  }
  extents_.resize(last_file().extents_end);
  blocks_.resize(last_file().blocks_end);
  record_id(id);
} catch (const std::exception&) {
  failure_ = std::current_exception();
}

std::vector<WrittenPack> FileSaver::finish() {
  if (files_.empty()) {
    return {};
  }
  std::filesystem::create_directory(folder_);
  FinalPacks packs(store_, std::move(blocks_), folder_);
  CatalogWriter catalog(folder_ / fmt::format("{}{}", kCatalogPrefix, worker_));
  size_t extent = 0;
  size_t block = 0;
  for (const File& file : files_) {
    for (; extent < file.extents_end; ++extent) {
      for (uint64_t number = 0; number < extents_[extent].count; ++number) {
        const auto [pack, slot] = packs.place_of(block++);
        catalog.add(extents_[extent].first_block + number, pack, slot);
      }
    }
    catalog.end_file(file.id);
  }
  std::vector<WrittenPack> written = packs.files();
  written.push_back(catalog.finish());
  return written;
}

}  // namespace simclock::engine
