#pragma once

#include <tsl/robin_map.h>

#include <filesystem>
#include <functional>

#include "engine/files/catalog.h"
#include "guest/guest.h"
#include "records/format/items.h"

namespace simclock::engine {

// Takes what one worker's guests have left. The records get the list, and the contents go into packs on this host.
// Disk errors throw std::system_error.
class FileSaver final : public guest::FileSink {
 public:
  using Record = std::function<void(const records::FileStep&)>;

  FileSaver(std::filesystem::path folder, uint32_t worker, Record record);

  // `local` is a position among the worker's guests.
  void save(uint32_t local, guest::Guest& guest);
  // The catalog and the packs that it names, by their paths.
  std::vector<WrittenPack> finish();

 private:
  struct Place {
    uint64_t check = 0;
    uint32_t pack = 0;
    uint32_t slot = 0;
  };

  void begin(std::string_view path, uint32_t mode) override;
  bool end_by_reference(const ContentId& id, bool is_sent) override;
  void contents(uint64_t offset, ByteView bytes) override;
  void end(uint64_t size) override;

  void record_id(const ContentId& id);
  void close_block();
  void add_block(uint64_t number, ByteView block);
  void flush();
  void close_pack();
  [[nodiscard]] PackId id_of(uint32_t pack) const;

  std::filesystem::path folder_;
  uint32_t worker_;
  Record record_;
  CatalogWriter catalog_;
  uint32_t local_ = 0;
  bool is_regular_ = false;
  ContentSummer summer_;
  std::optional<uint64_t> open_block_;  // Of which `block_` holds what has come.
  std::array<uint8_t, kSummedBytes> block_{};
  tsl::robin_map<uint64_t, Place> places_;
  Bytes unwritten_;
  StreamHash flushed_;
  std::vector<WrittenPack> packs_;
  std::exception_ptr failure_;  // A guest's kernel must not be thrown out of.
};

}  // namespace simclock::engine
