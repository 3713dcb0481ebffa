#pragma once

// A catalog says where in the packs the contents of one worker's final files lie. The records have only their numbers
// and ids, which are the same wherever and however often a guest has run. docs/internals/files.md has the format.

#include <filesystem>
#include <functional>
#include <map>
#include <stdexcept>
#include <vector>

#include "base/content_id.h"
#include "base/stream_hash.h"
#include "engine/images/pack.h"
#include "records/format/columns.h"

namespace simclock::engine {

inline constexpr std::string_view kCatalogPrefix = "catalog-";

// Blocks that follow each other both in a file and in a pack. A block that no run has is all zeros.
struct BlockRun {
  uint64_t first_block = 0;
  PackId pack = 0;
  uint32_t first_slot = 0;
  uint32_t count = 0;

  bool operator==(const BlockRun&) const = default;
};

// Where the catalog has one file's runs.
struct CatalogEntry {
  ContentId id;
  uint64_t offset = 0;
  uint64_t length = 0;
  uint64_t checksum = 0;
  // Both are 0 in a catalog of 0.15.0, which has one entry for each id.
  GuestId guest = 0;
  uint32_t number = 0;
};

// Disk errors throw std::system_error.
class CatalogWriter {
 public:
  explicit CatalogWriter(std::filesystem::path file) : path_(std::move(file)) {}

  // One file's blocks, in order.
  void add(uint64_t block, PackId pack, uint32_t slot);
  void end_file(GuestId guest, uint32_t number, const ContentId& id);
  // For another file that has the same blocks as an earlier one, which is given by its position.
  void repeat_file(GuestId guest, uint32_t number, size_t entry);

  // The file is then whole, but not synced. The answer has its path.
  WrittenPack finish();

 private:
  void end_run();
  void flush();

  std::filesystem::path path_;
  std::vector<CatalogEntry> entries_;
  Bytes unwritten_;
  StreamHash flushed_;
  // Of the file that is being added.
  BlockRun run_;
  uint64_t next_block_ = 0;
  std::map<PackId, uint64_t> pack_numbers_;
  records::ColumnWriter runs_;
};

// Fills the bytes from that offset of a file, and returns whether it could.
using ReadRange = std::function<bool(uint64_t offset, MutableByteView bytes)>;

// Both throw records::DamagedRecords.
std::vector<CatalogEntry> read_catalog(const ReadRange& read, uint64_t length);
std::vector<BlockRun> read_runs(const ReadRange& read, const CatalogEntry& entry);

}  // namespace simclock::engine
