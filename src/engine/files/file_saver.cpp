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
  last_number_ = 0;
  endings_.clear();
  guest.export_files(*this);
  if (failure_) {
    std::rethrow_exception(failure_);
  }
}

void FileSaver::begin(std::string_view path, uint32_t mode) {
  is_regular_ = S_ISREG(mode);
  identity_.reset();
  if (!failure_) {
    record_({local_, FileStep::Kind::kBegin, mode, as_view(path)});
  }
}

void FileSaver::end_as_sent(const ContentId& id) { end_as({id}); }

bool FileSaver::end_as_other_name(uint64_t identity) {
  const auto earlier = endings_.find(identity);
  earlier != endings_.end() ? end_as(earlier->second) : void(identity_ = identity);
  return earlier != endings_.end();
}

void FileSaver::end_as(const Ending& ending) try {
  if (failure_) {
    return;
  }
  if (identity_) {
    endings_.emplace(*identity_, ending);
  }
  if (!ending.id) {
    return record_({local_, FileStep::Kind::kEnd, 0});
  }
  const ContentId& id = *ending.id;
  if (!ending.file) {
    const records::FileReference reference{id.low, id.high};
    return record_(
        {local_, FileStep::Kind::kOnHosts, id.size, bytes_of(reference).first(reference.kBytesWithoutNumber)});
  }
  const bool is_first = *ending.file == files_.size();
  files_.push_back(
      {guest_, ++last_number_, id, extents_.size(), blocks_.size(), is_first ? std::nullopt : ending.file});
  record_({local_, FileStep::Kind::kOnHosts, id.size, bytes_of(records::FileReference{id.low, id.high, last_number_})});
} catch (const std::exception&) {
  failure_ = std::current_exception();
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

// Of the file that is being added. Equal blocks have equal references, and no others do.
bool FileSaver::has_blocks_of(size_t file) const {
  const File before = file == 0 ? File{} : files_[file - 1];
  const auto ends_as = [](const auto& all, size_t start, size_t other_start, size_t other_end) {
    return std::equal(all.begin() + start, all.end(), all.begin() + other_start, all.begin() + other_end);
  };
  return ends_as(extents_, last_file().extents_end, before.extents_end, files_[file].extents_end) &&
         ends_as(blocks_, last_file().blocks_end, before.blocks_end, files_[file].blocks_end);
}

void FileSaver::end(uint64_t size) try {
  if (failure_) {
    return;
  }
  if (!is_regular_) {
    return record_({local_, FileStep::Kind::kEnd, size});
  }
  if (size == 0) {
    return end_as({});
  }
  close_block();
  const ContentId id = summer_.finish(size);
  const auto [first, last] = distinct_files_.equal_range(id);
  auto same = std::find_if(first, last, [this](const auto& each) { return has_blocks_of(each.second); });
  if (same != last) {
    extents_.resize(last_file().extents_end);
    blocks_.resize(last_file().blocks_end);
  } else {
    same = distinct_files_.emplace(id, files_.size());
  }
  end_as({id, same->second});
} catch (const std::exception&) {
  failure_ = std::current_exception();
}

std::vector<WrittenPack> FileSaver::finish() {
  if (files_.empty()) {
    return {};
  }
  std::filesystem::create_directory(folder_);
  FinalPacks packs(store_, blocks_, folder_);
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
    file.repeats ? catalog.repeat_file(file.guest, file.number, *file.repeats)
                 : catalog.end_file(file.guest, file.number, file.id);
  }
  std::vector<WrittenPack> written = packs.files();
  written.push_back(catalog.finish());
  return written;
}

}  // namespace simclock::engine
