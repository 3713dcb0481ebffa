#include "engine/files/file_saver.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/disk_reserve.h"
#include "base/hash.h"

namespace simclock::engine {
namespace {

using StepKind = records::FileStep::Kind;

constexpr size_t kFinalBytesInOneWrite = 256 << 10;
constexpr size_t kBytesInAFinalPack = 32 << 20;

}  // namespace

FileSaver::FileSaver(std::filesystem::path folder, uint32_t worker, Record record)
    : folder_(std::move(folder)),
      worker_(worker),
      record_(std::move(record)),
      catalog_(folder_ / (std::string(kCatalogPrefix) + std::to_string(worker))) {}

void FileSaver::save(uint32_t local, guest::Guest& guest) {
  local_ = local;
  guest.export_files(*this);
  if (failure_) {
    std::rethrow_exception(failure_);
  }
}

void FileSaver::begin(std::string_view path, uint32_t mode) {
  is_regular_ = S_ISREG(mode);
  record_({local_, StepKind::kBegin, mode, as_view(path)});
}

void FileSaver::record_id(const ContentId& id) {
  record_({local_, StepKind::kOnHosts, id.size, bytes_of(std::array{id.low, id.high})});
}

bool FileSaver::end_by_reference(const ContentId& id, bool is_sent) {
  if (!is_sent && !catalog_.has(id)) {
    return false;
  }
  record_id(id);
  return true;
}

void FileSaver::contents(uint64_t offset, ByteView bytes) try {
  if (!is_regular_) {
    return record_({local_, StepKind::kContents, offset, bytes});
  }
  while (!bytes.empty() && !failure_) {
    const uint64_t block = offset / kSummedBytes;
    const ByteView part = bytes.first(std::min(bytes.size(), kSummedBytes - offset % kSummedBytes));
    if (open_block_ != block) {
      close_block();
    }
    if (part.size() == kSummedBytes) {
      add_block(block, part);
    } else {
      open_block_ = block;
      copy_bytes(part, &block_[offset % kSummedBytes]);
    }
    offset += part.size();
    bytes = bytes.subspan(part.size());
  }
} catch (const std::system_error&) {
  failure_ = std::current_exception();
}

void FileSaver::close_block() {
  if (const auto block = std::exchange(open_block_, std::nullopt)) {
    add_block(*block, block_);
    block_ = {};
  }
}

void FileSaver::end(uint64_t size) try {
  if (failure_) {
    return;
  }
  if (!is_regular_ || size == 0) {
    return record_({local_, StepKind::kEnd, size});
  }
  close_block();
  const ContentId id = summer_.finish(size);
  catalog_.has(id) ? catalog_.drop_file() : catalog_.end_file(id);
  record_id(id);
} catch (const std::system_error&) {
  failure_ = std::current_exception();
}

PackId FileSaver::id_of(uint32_t pack) const {
  return hash64(as_view(folder_.native()), uint64_t{worker_} << 32 | pack);
}

void FileSaver::add_block(uint64_t number, ByteView block) {
  const uint64_t sum = block_sum(block);
  if (sum == 0) {
    return;
  }
  summer_.add_sum(number, sum);
  const uint64_t check = ChunkHash::of(block, 0).high;
  auto found = places_.find(sum);
  if (found == places_.end() || found->second.check != check) {
    const uint64_t bytes = flushed_.length() + unwritten_.size();
    found = places_
                .insert_or_assign(sum, Place{check, static_cast<uint32_t>(packs_.size()),
                                             static_cast<uint32_t>(bytes / kSummedBytes)})
                .first;
    append(unwritten_, block);
    if (bytes + kSummedBytes == kBytesInAFinalPack) {
      close_pack();
    } else if (unwritten_.size() >= kFinalBytesInOneWrite) {
      flush();
    }
  }
  catalog_.add(number, id_of(found->second.pack), found->second.slot);
}

void FileSaver::flush() {
  demand_room_for_records(folder_, unwritten_.size());
  FileDescriptor::open(folder_ / pack_name(id_of(packs_.size())), O_WRONLY | O_CREAT | O_APPEND).write_all(unwritten_);
  flushed_.add(unwritten_);
  unwritten_.clear();
}

void FileSaver::close_pack() {
  if (flushed_.length() + unwritten_.size() > 0) {
    flush();
    packs_.push_back({folder_ / pack_name(id_of(packs_.size())), flushed_.length(), flushed_.value()});
    flushed_ = {};
  }
}

std::vector<WrittenPack> FileSaver::finish() {
  close_pack();
  if (!catalog_.is_empty()) {
    packs_.push_back(catalog_.finish());
  }
  return std::move(packs_);
}

}  // namespace simclock::engine
