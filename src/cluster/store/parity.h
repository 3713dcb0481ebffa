#pragma once

// Rot is found only by reading, and the other copy may be lost before that. So each copy of a file that saved records
// need has a parity file, from which it can be mended on its own. For each MiB, that has the checksums of its blocks,
// and two checks of every eighth, as in RAID 6. A block is replaced only by one with the right checksum, so parity that
// is itself damaged or missing does no harm. It is synced only once no rereading will renew it, and a failure to write
// it is passed over. So it may be of an earlier `setup`, which is therefore mended only if it fails its own checksum.

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/content_id.h"
#include "cluster/protocol/ledger.h"

namespace simclock::cluster {

inline constexpr const char* kParityFolder = "parity";

// These take a name in a host's folder for a run.
bool is_piece(const std::string& name);  // Of a checkpoint.
bool may_have_parity(const std::string& name);
// For a folder of pieces or of final files, the folder with their parity.
std::string parity_name(const std::string& name);

struct ParityStripe;

// Follows a file as it is written, so that the parity is of the true bytes, and not of what the disk has made of them.
class ParityWriter {
 public:
  // Goes on from the first `length` bytes of the file, and forgets any others.
  ParityWriter(const std::filesystem::path& run_folder, const std::string& name, uint64_t length);
  // Begins a new parity file of that name.
  ParityWriter(const std::filesystem::path& run_folder, const std::string& parity);
  ~ParityWriter();

  void add(ByteView bytes);
  // Over a hole in the file. A MiB that is all hole takes no room.
  void skip_to(uint64_t offset);
  void flush();

  // From now on it writes nothing, and compares with what is stored.
  void only_compare() { only_compares_ = true; }
  // Whether all that was flushed has been written, or was there already.
  [[nodiscard]] bool is_stored() const { return is_stored_; }

 private:
  bool only_compares_ = false;
  bool is_stored_ = true;
  std::filesystem::path run_folder_;
  std::filesystem::path path_;
  uint64_t stripes_before_ = 0;
  std::unique_ptr<ParityStripe> stripe_;
};

// Puts parity files, and the folders that lead to them, on disk. A failure is passed over.
void sync_parity(const std::filesystem::path& run_folder, const std::vector<std::string>& parities);
// The same for all that the logs and the scenario's files have.
void sync_parity_of_records(const std::filesystem::path& run_folder);

// Of a file that has `size` bytes on disk. It is more if the file has lost an end that its parity can give back, and
// less if its parity shows that bytes have been added.
uint64_t mendable_length(const std::filesystem::path& run_folder, const std::string& name, uint64_t size);

// Like read_copy, but blocks that are damaged or cannot be read are mended on the way, where the parity allows. So is
// the lost end of a piece or a final file.
bool read_mended(const std::filesystem::path& run_folder, const std::string& name, uint64_t offset, uint64_t length,
                 const std::function<void(ByteView)>& on_chunk);

// The first offset from `from` on at which read_mended may give more than zeros, or else `end`. Nothing if the file
// stops short of that.
std::optional<uint64_t> next_mendable_data(const std::filesystem::path& run_folder, const std::string& name,
                                           uint64_t from, uint64_t end);

// `read` hands over a file's `length` bytes, and says whether those very bytes were right, which is also the result. If
// they were, and the stored parity is not theirs, it is made again in a second reading, which must be right too.
bool read_and_renew_parity(const std::filesystem::path& run_folder, const std::string& name, uint64_t length,
                           const std::function<bool(const OnData&)>& read);

}  // namespace simclock::cluster
