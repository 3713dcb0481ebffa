#pragma once

#include <filesystem>
#include <functional>
#include <map>

#include "blocks/store.h"
#include "engine/files/catalog.h"
#include "guest/guest.h"
#include "records/format/items.h"

namespace simclock::engine {

// Takes what one worker's guests have left. The records get the list, and the contents stay in packs on this host.
// Disk errors throw std::system_error.
class FileSaver final : public guest::FileSink {
 public:
  using Record = std::function<void(const records::FileStep&)>;

  FileSaver(const std::filesystem::path& scratch, uint32_t worker, Record record);

  // `local` is a position among the worker's guests.
  void save(uint32_t local, GuestId id, guest::Guest& guest);
  // The catalog and the packs that it names, by their paths.
  std::vector<WrittenPack> finish();

 private:
  // Blocks that follow each other in a file.
  struct Extent {
    uint64_t first_block = 0;
    uint64_t count = 0;
    bool operator==(const Extent&) const = default;
  };
  // Its extents and blocks end there, and begin where those of the last one end.
  struct File {
    GuestId guest = 0;
    uint32_t number = 0;
    ContentId id;
    size_t extents_end = 0;
    size_t blocks_end = 0;
    std::optional<size_t> repeats;  // The position of an earlier one with the same blocks. It then has none itself.
  };
  // How a regular file has ended.
  struct Ending {
    std::optional<ContentId> id;  // Unless it is empty.
    std::optional<size_t> file;   // The position of the first with its blocks, unless it was sent with the scenario.
  };

  void begin(std::string_view path, uint32_t mode) override;
  void end_as_sent(const ContentId& id) override;
  bool end_as_other_name(uint64_t identity) override;
  void contents(uint64_t offset, ByteView bytes) override;
  void stored_blocks(uint64_t first, std::span<const blocks::BlockId> blocks) override;
  void end(uint64_t size) override;

  void end_as(const Ending& ending);
  [[nodiscard]] bool has_blocks_of(size_t file) const;
  void close_block();
  void put_block(uint64_t number, const uint8_t* bytes);
  void add_block(uint64_t number, blocks::BlockId block);
  [[nodiscard]] File last_file() const { return files_.empty() ? File{} : files_.back(); }

  std::filesystem::path folder_;
  uint32_t worker_;
  Record record_;
  const blocks::Store& store_ = blocks::host_store();
  std::exception_ptr failure_;  // A guest's kernel must not be thrown out of.

  uint32_t local_ = 0;
  GuestId guest_ = 0;
  uint32_t last_number_ = 0;            // Of that guest's files.
  std::map<uint64_t, Ending> endings_;  // Of those that have several names, by their identities.
  std::optional<uint64_t> identity_;
  bool is_regular_ = false;
  ContentSummer summer_;
  std::optional<uint64_t> open_block_;  // Of which `block_` holds what has come.
  blocks::Block block_{};

  // Asking where a block is seals its pack, so that waits until all are in.
  std::multimap<ContentId, size_t> distinct_files_;
  std::vector<File> files_;
  std::vector<Extent> extents_;
  std::vector<blocks::BlockId> blocks_;
};

}  // namespace simclock::engine
