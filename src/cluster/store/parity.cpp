#include "cluster/store/parity.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstring>
#include <optional>
#include <set>

#include "base/disk_reserve.h"
#include "base/disk_wait.h"
#include "base/file_descriptor.h"
#include "base/hash.h"
#include "base/on_exit.h"
#include "base/parallel.h"
#include "base/stream_hash.h"
#include "cluster/protocol/ledger.h"
#include "cluster/store/disk.h"
#include "cluster/store/file_store.h"
#include "cluster/store/sent_store.h"
#include "cluster/store/setup.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kBlockBytes = 4 << 10;
constexpr uint64_t kCheckBytes = 64 << 10;  // Also the longest run of blocks that can be mended.
constexpr uint64_t kStripeBytes = 1 << 20;
static_assert(kStripeBytes % kChunkBytes == 0 && kChunkBytes % kBlockBytes == 0);
// Not named as the folders of the files are, and left out of a host's inventory, since a file may be mostly holes.
constexpr const char* kParityOfSentFolder = "large";

// In the field of 256 elements that RAID 6 uses. No two of a column's powers of 2 are the same there.
uint8_t twice(uint8_t byte) { return (byte << 1) ^ (static_cast<int8_t>(byte) < 0 ? 0x1d : 0); }

uint8_t times_power_of_two(uint8_t byte, uint64_t exponent) {
  for (; exponent > 0; --exponent) {
    byte = twice(byte);
  }
  return byte;
}

uint8_t quotient(uint8_t dividend, uint8_t divisor) {
  static const auto kLogarithms = [] {
    std::array<uint8_t, 256> logarithms{};
    for (uint8_t exponent = 0, power = 1; exponent < 255; ++exponent, power = twice(power)) {
      logarithms[power] = exponent;
    }
    return logarithms;
  }();
  return times_power_of_two(dividend, 255 - kLogarithms[divisor]);
}

}  // namespace

// As it is stored, one after another. The last is cut short where the rest of `checks` is still zero.
struct ParityStripe {
  uint32_t length = 0;
  // Release 0.5.0 left this 0. It had twice the columns, and only their XOR.
  uint32_t is_weighted = 1;
  std::array<uint64_t, kStripeBytes / kBlockBytes> sums{};
  std::array<uint8_t, kBlockBytes> last_block{};  // So that its sum can grow without a reading of the file.
  // For each column, a block that is its XOR, and one in which each byte was first doubled for every row after it.
  std::array<uint8_t, kCheckBytes> checks{};

  bool operator==(const ParityStripe&) const = default;

  [[nodiscard]] uint64_t checks_in_column() const { return is_weighted != 0 ? 2 : 1; }
  [[nodiscard]] uint64_t row_bytes() const { return kCheckBytes / checks_in_column(); }
  // Where in `checks` the XOR for that byte is.
  [[nodiscard]] uint64_t place_of(uint64_t at) const {
    return at % row_bytes() / kBlockBytes * kBlockBytes * checks_in_column() + at % kBlockBytes;
  }
  [[nodiscard]] uint64_t rows_after(uint64_t at) const { return (length - 1 - at) / row_bytes(); }
  [[nodiscard]] uint64_t size_of_block(uint64_t at) const {
    return at < length ? std::min(length - at, kBlockBytes) : 0;
  }
  [[nodiscard]] bool has_block(uint64_t at, ByteView block) const {
    return long_hash64(block) == sums[at / kBlockBytes];
  }
};

namespace {

// `checks` is a column's two blocks, from the place of the first byte.
[[gnu::target_clones("avx2", "default")]] void add_to_column(uint8_t* checks, ByteView bytes) {
  using Vector [[gnu::vector_size(32)]] = int8_t;
  using Unsigned [[gnu::vector_size(32)]] = uint8_t;
  size_t at = 0;
  for (; at + sizeof(Vector) <= bytes.size(); at += sizeof(Vector)) {
    Unsigned added;
    Unsigned plain;
    Unsigned weighted;
    std::memcpy(&added, &bytes[at], sizeof added);
    std::memcpy(&plain, checks + at, sizeof plain);
    std::memcpy(&weighted, checks + kBlockBytes + at, sizeof weighted);
    const Unsigned carries = reinterpret_cast<Unsigned>(reinterpret_cast<Vector>(weighted) < 0) & 0x1d;
    plain ^= added;
    weighted = (weighted + weighted) ^ carries ^ added;
    std::memcpy(checks + at, &plain, sizeof plain);
    std::memcpy(checks + kBlockBytes + at, &weighted, sizeof weighted);
  }
  for (; at < bytes.size(); ++at) {
    checks[at] ^= bytes[at];
    checks[kBlockBytes + at] = twice(checks[kBlockBytes + at]) ^ bytes[at];
  }
}

// Leaves alone what it cannot read.
bool read_into(MutableByteView bytes, const fs::path& file, uint64_t offset) {
  return read_copy(file, offset, bytes.size(),
                   [to = bytes.data()](ByteView chunk) mutable { to = copy_bytes(chunk, to); });
}

std::unique_ptr<ParityStripe> load_stripe(const fs::path& parity, uint64_t number) {
  auto stripe = std::make_unique<ParityStripe>();
  try {
    read_into(mutable_bytes_of(*stripe), parity, number * sizeof(ParityStripe));
  } catch (const std::system_error&) {
    stripe->length = 0;
  }
  stripe->length = std::min<uint64_t>(stripe->length, kStripeBytes);
  return stripe;
}

// `start` is the stripe's offset in the file, and `at` the block's in the stripe.
bool rebuild(MutableByteView block, const ParityStripe& stripe, const fs::path& file, uint64_t start, uint64_t at) {
  // The checks of the column with zeros for its bad blocks differ from the stored ones by just those blocks.
  Bytes rebuilt(2 * kBlockBytes);
  std::optional<uint64_t> other_bad;
  for (uint64_t each = at % stripe.row_bytes(); each < stripe.length; each += stripe.row_bytes()) {
    Bytes bytes(stripe.size_of_block(each));
    const bool is_read = each != at && read_into(bytes, file, start + each);
    if (each != at && stripe.is_weighted != 0 && !other_bad && !(is_read && stripe.has_block(each, bytes))) {
      other_bad = each;
      std::ranges::fill(bytes, 0);
    }
    add_to_column(rebuilt.data(), bytes);
  }
  const uint8_t* checks = &stripe.checks[stripe.place_of(at)];
  for (uint64_t byte = 0; byte < block.size(); ++byte) {
    rebuilt[byte] ^= checks[byte];
    if (const uint64_t other = other_bad.value_or(stripe.length) + byte; other < stripe.length) {
      const uint8_t weighted = rebuilt[kBlockBytes + byte] ^ checks[kBlockBytes + byte];
      const uint64_t its_rows = stripe.rows_after(other);
      rebuilt[byte] = quotient(weighted ^ times_power_of_two(rebuilt[byte], its_rows),
                               times_power_of_two(1, its_rows) ^ times_power_of_two(1, stripe.rows_after(at + byte)));
    }
  }
  rebuilt.resize(block.size());
  if (!stripe.has_block(at, rebuilt)) {
    return false;
  }
  copy_bytes(rebuilt, block.data());
  return true;
}

bool has_last_block_of(const fs::path& file, const ParityStripe& stripe, uint64_t start) {
  const uint64_t at = (stripe.length - 1) / kBlockBytes * kBlockBytes;
  Bytes block(stripe.size_of_block(at));
  // A damaged length could name the end of any block, but only the true last one is kept in the stripe too.
  return read_into(block, file, start + at) && stripe.has_block(at, block) &&
         std::ranges::equal(block, ByteView(stripe.last_block).first(block.size()));
}

// Whether the file that was written ended with the last stripe of its parity. A writer follows a full stripe with an
// empty one, so a full one is the last only of parity that was cut.
bool ends_with(const fs::path& file, const fs::path& parity, const ParityStripe& stripe, uint64_t last) {
  if (stripe.length > 0) {
    return stripe.length < kStripeBytes && has_last_block_of(file, stripe, last * kStripeBytes);
  }
  // What was cut off a stripe reads as empty too.
  const uint64_t whole = last * sizeof(ParityStripe) + offsetof(ParityStripe, checks) + 2 * kBlockBytes;
  if (last == 0 || stripe != ParityStripe{} || stamp_of(parity).value_or(FileStamp{}).size != whole) {
    return false;
  }
  const auto full = load_stripe(parity, last - 1);
  return full->length == kStripeBytes && has_last_block_of(file, *full, (last - 1) * kStripeBytes);
}

// Of whole blocks in one stripe, up to `end` of the file. It is short if one can be neither read nor mended.
Bytes read_blocks(const fs::path& file, const fs::path& parity, uint64_t from, uint64_t until, uint64_t end) {
  const uint64_t start = from - from % kStripeBytes;
  const auto stripe = load_stripe(parity, from / kStripeBytes);
  Bytes bytes((until - from + kBlockBytes - 1) / kBlockBytes * kBlockBytes);
  const MutableByteView present = MutableByteView(bytes).first(std::min<uint64_t>(bytes.size(), end - from));
  const bool is_read = read_into(present, file, from);
  for (uint64_t done = 0; done < present.size(); done += kBlockBytes) {
    const MutableByteView found = present.subspan(done, std::min(present.size() - done, kBlockBytes));
    const bool is_readable = is_read || read_into(found, file, from + done);
    const uint64_t at = from + done - start;
    const MutableByteView known = MutableByteView(bytes).subspan(done, stripe->size_of_block(at));
    const bool is_sound = !known.empty() && (stripe->has_block(at, known) || rebuild(known, *stripe, file, start, at));
    if (!is_readable && (!is_sound || known.size() < found.size())) {
      until = std::min(until, from + done + (is_sound ? known.size() : 0));
      break;
    }
  }
  bytes.resize(until - from);
  return bytes;
}

}  // namespace

bool is_piece(const std::string& name) { return fs::path(name).parent_path().parent_path() == kCheckpointsFolder; }

bool may_have_parity(const std::string& name) {
  const fs::path folder = fs::path(name).parent_path();
  return name == kSetupFile || folder == kLogsFolder || folder == kSentFolder || is_piece(name) || is_final_file(name);
}

std::string parity_name(const std::string& name) {
  const fs::path path(name);
  return kParityFolder / (name.starts_with(kCheckpointsFolder) || is_final_file(name) ? path
                          : path.parent_path() == kSentFolder ? kParityOfSentFolder / path.filename()
                                                              : path.stem());
}

ParityWriter::ParityWriter(const fs::path& run_folder, const std::string& parity)
    : run_folder_(run_folder), path_(run_folder / parity), stripe_(std::make_unique<ParityStripe>()) {}

ParityWriter::ParityWriter(const fs::path& run_folder, const std::string& name, uint64_t length)
    : run_folder_(run_folder),
      path_(run_folder / parity_name(name)),
      stripes_before_(length / kStripeBytes),
      stripe_(load_stripe(path_, stripes_before_)) {
  const uint64_t rest = length % kStripeBytes;
  if (rest > 0 && stripe_->length == rest && stripe_->is_weighted != 0) {
    return;
  }
  Bytes bytes;
  read_mended(run_folder, name, length - rest, rest, [&](ByteView chunk) { append(bytes, chunk); });
  bytes.resize(rest);
  stripe_ = std::make_unique<ParityStripe>();
  add(bytes);
}

ParityWriter::~ParityWriter() = default;

void ParityWriter::add(ByteView bytes) {
  while (!bytes.empty()) {
    ParityStripe& stripe = *stripe_;
    const uint64_t filled = stripe.length % kBlockBytes;
    const ByteView part = bytes.first(std::min<uint64_t>(bytes.size(), kBlockBytes - filled));
    add_to_column(&stripe.checks[stripe.place_of(stripe.length)], part);
    // The next block will replace a whole one, unless the stripe ends with it.
    const bool is_passing =
        part.size() == kBlockBytes && bytes.size() >= 2 * kBlockBytes && stripe.length + kBlockBytes < kStripeBytes;
    if (!is_passing) {
      copy_bytes(part, &stripe.last_block[filled]);
    }
    stripe.sums[stripe.length / kBlockBytes] =
        long_hash64(is_passing ? part : ByteView(stripe.last_block).first(filled + part.size()));
    stripe.length += part.size();
    bytes = bytes.subspan(part.size());
    if (stripe.length == kStripeBytes) {
      flush();
      stripe_ = std::make_unique<ParityStripe>();
      ++stripes_before_;
    }
  }
}

void ParityWriter::skip_to(uint64_t offset) {
  static constexpr std::array<uint8_t, kBlockBytes> kZeros{};
  for (uint64_t end = 0; (end = stripes_before_ * kStripeBytes + stripe_->length) < offset;) {
    if (stripe_->length == 0 && offset - end >= kStripeBytes) {
      stripes_before_ = offset / kStripeBytes;
    } else {
      add(ByteView(kZeros).first(std::min(offset - end, kBlockBytes - end % kBlockBytes)));
    }
  }
}

void ParityWriter::flush() try {
  if (only_compares_) {
    is_stored_ = is_stored_ && (stripe_->length == 0 || *load_stripe(path_, stripes_before_) == *stripe_);
    return;
  }
  const DiskWait waiting(path_);
  const uint64_t used =
      stripe_->length < stripe_->row_bytes() ? stripe_->place_of(stripe_->length) + 2 * kBlockBytes : kCheckBytes;
  const ByteView stored = bytes_of(*stripe_).first(offsetof(ParityStripe, checks) + std::min(used, kCheckBytes));
  make_folders_for(run_folder_, path_.lexically_relative(run_folder_));
  demand_room(RoomFor::kRecords, path_.parent_path(), stored.size());
  detach_from_hard_links(path_);
  const auto file = FileDescriptor::open(path_, O_WRONLY | O_CREAT);
  file.seek(stripes_before_ * sizeof(ParityStripe));
  file.write_all(stored);
  fs::resize_file(path_, stripes_before_ * sizeof(ParityStripe) + stored.size());
} catch (const std::system_error&) {
  // The records need the room more, and a failing disk shows when they are written.
  is_stored_ = false;
}

void sync_parity(const fs::path& run_folder, const std::vector<std::string>& parities) {
  std::set<std::string> with_folders;
  for (const std::string& parity : parities) {
    for (fs::path name = parity; !name.empty(); name = name.parent_path()) {
      with_folders.insert({name, name.parent_path()});
    }
  }
  const std::vector<std::string> names(with_folders.begin(), with_folders.end());
  in_parallel(names.size(), kSyncThreads, [&](size_t item, size_t) {
    try {
      sync_path(run_folder / names[item]);
    } catch (const std::system_error&) {
      // There may have been no room for it.
    }
  });
}

void sync_parity_of_records(const fs::path& run_folder) {
  std::vector<std::string> parities;
  for (const fs::path& folder : {run_folder / kParityFolder, run_folder / kParityFolder / kParityOfSentFolder}) {
    for (const fs::path& parity : list_folder(folder)) {
      parities.push_back(parity.lexically_relative(run_folder));
    }
  }
  sync_parity(run_folder, parities);
}

uint64_t mendable_length(const fs::path& run_folder, const std::string& name, uint64_t size) {
  const fs::path parity = run_folder / parity_name(name);
  std::error_code has_none;
  const uint64_t last = (fs::file_size(parity, has_none) - 1) / sizeof(ParityStripe);
  if (has_none) {
    return size;
  }
  const auto stripe = load_stripe(parity, last);
  const uint64_t length = last * kStripeBytes + stripe->length;
  // The parity itself may be what is damaged.
  const bool is_its_length = length < size ? ends_with(run_folder / name, parity, *stripe, last)
                                           : read_mended(run_folder, name, size, length - size, [](ByteView) {});
  return is_its_length ? length : size;
}

bool read_mended(const fs::path& run_folder, const std::string& name, uint64_t offset, uint64_t length,
                 const std::function<void(ByteView)>& on_chunk) {
  const fs::path file = path_inside(run_folder, name);
  std::error_code ignored;
  const bool may_mend = may_have_parity(name) && fs::exists(run_folder / parity_name(name), ignored);
  const uint64_t present = may_mend ? stamp_of(file).value_or(FileStamp{}).size : 0;
  // Other files are cut on purpose, and what they have lost must not come back.
  const bool is_never_cut = is_piece(name) || is_final_file(name);
  const uint64_t size = may_mend && is_never_cut ? std::max(present, offset + length) : present;
  while (length > 0 && offset < size) {
    const uint64_t from = offset - offset % kBlockBytes;
    const uint64_t wanted = std::min({length, size - offset, kChunkBytes - offset % kChunkBytes});
    const Bytes bytes = read_blocks(file, run_folder / parity_name(name), from, offset + wanted, size);
    if (from + bytes.size() <= offset) {
      return false;
    }
    const ByteView chunk = ByteView(bytes).subspan(offset - from);
    on_chunk(chunk);
    offset += chunk.size();
    length -= chunk.size();
  }
  return read_copy(file, offset, length, on_chunk);
}

std::optional<uint64_t> next_mendable_data(const fs::path& run_folder, const std::string& name, uint64_t from,
                                           uint64_t end) {
  const auto next_data = [](const fs::path& path, uint64_t offset) -> std::optional<uint64_t> {
    const DiskWait waiting(path);
    const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    const off_t data = file ? lseek(file.get(), static_cast<off_t>(offset), SEEK_DATA) : -1;
    return data >= 0                           ? std::optional<uint64_t>(data)
           : errno == ENXIO || errno == ENOENT ? std::nullopt
                                               : std::optional(offset);
  };
  const fs::path file = path_inside(run_folder, name);
  if (stamp_of(file).value_or(FileStamp{}).size < end) {
    return std::nullopt;
  }
  const uint64_t data = std::min(next_data(file, from).value_or(end), end);
  if (data == from || !may_have_parity(name)) {
    return data;
  }
  // Damage may have made a hole of what was data.
  const auto in_parity = next_data(run_folder / parity_name(name), from / kStripeBytes * sizeof(ParityStripe));
  return in_parity ? std::clamp(*in_parity / sizeof(ParityStripe) * kStripeBytes, from, data) : data;
}

bool read_and_renew_parity(const fs::path& run_folder, const std::string& name, uint64_t length,
                           const std::function<bool(const OnData&)>& read) {
  uint64_t data_bytes = 0;
  const auto read_through = [&](ParityWriter& parity) {
    data_bytes = 0;
    const bool is_right = read([&](uint64_t offset, ByteView bytes) {
      parity.skip_to(offset);
      parity.add(bytes);
      data_bytes += bytes.size();
    });
    parity.skip_to(length);
    parity.flush();
    return is_right;
  };
  // Sound parity is left alone, since it has reached the disk and other runs may share it.
  ParityWriter stored(run_folder, parity_name(name));
  stored.only_compare();
  const bool is_right = read_through(stored);
  // The new parity takes less than an eighth, and must leave as much free as that of a file which is sent.
  if (!is_right || stored.is_stored() || !has_room(RoomFor::kSpare, run_folder, data_bytes + data_bytes / 8)) {
    return is_right;
  }
  const std::string part = parity_name(name) + ".again" + kPartialSuffix;
  std::error_code ignored;
  const auto remove_part = [&] { fs::remove(run_folder / part, ignored); };
  remove_part();
  const OnExit leave_no_part(remove_part);
  ParityWriter renewed(run_folder, part);
  if (!read_through(renewed)) {
    return false;
  }
  // The old one may still mend most of the file.
  if (renewed.is_stored()) {
    fs::rename(run_folder / part, run_folder / parity_name(name), ignored);
    sync_parity(run_folder, {parity_name(name)});
  }
  if (!stamp_of(run_folder / name)) {
    fs::remove(run_folder / parity_name(name), ignored);  // It was pruned meanwhile.
  }
  return true;
}

}  // namespace simclock::cluster
