#include "engine/files/catalog.h"

#include <fcntl.h>

#include <array>

#include "base/disk_reserve.h"
#include "base/hash.h"

namespace simclock::engine {
namespace {

constexpr size_t kCatalogBytesInOneWrite = 1 << 20;
constexpr const char* kDamagedCatalog = "a catalog of files is damaged";

struct CatalogTrailer {
  static constexpr std::array<char, 8> kFormat{'S', 'C', 'C', 'A', 'T', 'L', 'G', '2'};
  static constexpr std::array<char, 8> kFormatWithoutNumbers{'S', 'C', 'C', 'A', 'T', 'L', 'G', '1'};

  uint64_t entries = 0;
  uint64_t checksum = 0;
  std::array<char, 8> format = kFormat;
};

void read_checked(const ReadRange& read, uint64_t offset, MutableByteView bytes, uint64_t checksum) {
  records::require(read(offset, bytes) && hash64(bytes) == checksum, kDamagedCatalog);
}

}  // namespace

void CatalogWriter::add(uint64_t block, PackId pack, uint32_t slot) {
  if (pack != run_.pack || block != run_.first_block + run_.count || slot != run_.first_slot + run_.count) {
    end_run();
    run_ = {block, pack, slot};
  }
  ++run_.count;
}

void CatalogWriter::end_run() {
  if (run_.count == 0) {
    return;
  }
  runs_.number(run_.first_block - std::exchange(next_block_, run_.first_block + run_.count));
  const auto [numbered, is_new] = pack_numbers_.try_emplace(run_.pack, pack_numbers_.size());
  runs_.number(numbered->second);
  if (is_new) {
    runs_.raw(bytes_of(run_.pack));
  }
  runs_.number(run_.first_slot);
  runs_.number(run_.count);
}

void CatalogWriter::end_file(GuestId guest, uint32_t number, const ContentId& id) {
  end_run();
  const ByteView runs = runs_.view();
  entries_.push_back({id, flushed_.length() + unwritten_.size(), runs.size(), hash64(runs), guest, number});
  append(unwritten_, runs);
  run_ = {};
  next_block_ = 0;
  pack_numbers_.clear();
  runs_.clear();
  if (unwritten_.size() >= kCatalogBytesInOneWrite) {
    flush();
  }
}

void CatalogWriter::repeat_file(GuestId guest, uint32_t number, size_t entry) {
  CatalogEntry& repeated = entries_.emplace_back(CatalogEntry(entries_.at(entry)));
  repeated.guest = guest;
  repeated.number = number;
}

void CatalogWriter::flush() {
  demand_room(RoomFor::kRecords, path_.parent_path(), unwritten_.size());
  FileDescriptor::open(path_, O_WRONLY | O_CREAT | O_APPEND).write_all(unwritten_);
  flushed_.add(unwritten_);
  unwritten_.clear();
}

WrittenPack CatalogWriter::finish() {
  const size_t start = unwritten_.size();
  for (const CatalogEntry& entry : entries_) {
    append(unwritten_, bytes_of(entry));
  }
  append(unwritten_, bytes_of(CatalogTrailer{entries_.size(), hash64(ByteView(unwritten_).subspan(start))}));
  flush();
  return {path_, flushed_.length(), flushed_.value()};
}

std::vector<CatalogEntry> read_catalog(const ReadRange& read, uint64_t length) {
  CatalogTrailer trailer;
  const uint64_t end = length - sizeof trailer;
  records::require(length >= sizeof trailer && read(end, mutable_bytes_of(trailer)), kDamagedCatalog);
  const bool has_numbers = trailer.format != CatalogTrailer::kFormatWithoutNumbers;
  const size_t each = has_numbers ? sizeof(CatalogEntry) : offsetof(CatalogEntry, guest);
  records::require((!has_numbers || trailer.format == CatalogTrailer::kFormat) && trailer.entries <= end / each,
                   kDamagedCatalog);
  Bytes bytes(trailer.entries * each);
  read_checked(read, end - bytes.size(), bytes, trailer.checksum);
  std::vector<CatalogEntry> entries(trailer.entries);
  for (size_t entry = 0; entry < entries.size(); ++entry) {
    copy_bytes(ByteView(bytes).subspan(entry * each, each), mutable_bytes_of(entries[entry]).data());
  }
  return entries;
}

std::vector<BlockRun> read_runs(const ReadRange& read, const CatalogEntry& entry) {
  Bytes bytes(entry.length);
  read_checked(read, entry.offset, bytes, entry.checksum);
  std::vector<BlockRun> runs;
  std::vector<PackId> packs;
  uint64_t next_block = 0;
  for (records::ColumnReader in(bytes); !in.at_end(); next_block = runs.back().first_block + runs.back().count) {
    const uint64_t first_block = next_block + in.number();
    const uint64_t pack = in.number_below(packs.size() + 1);
    if (pack == packs.size()) {
      packs.push_back(in.fixed<PackId>());
    }
    runs.push_back({first_block, packs[pack], static_cast<uint32_t>(in.number()), static_cast<uint32_t>(in.number())});
  }
  return runs;
}

}  // namespace simclock::engine
