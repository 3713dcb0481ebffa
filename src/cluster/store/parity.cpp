#include "cluster/store/parity.h"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <cstddef>

#include "base/disk_reserve.h"
#include "base/disk_wait.h"
#include "base/file_descriptor.h"
#include "base/hash.h"
#include "cluster/protocol/ledger.h"
#include "cluster/store/disk.h"
#include "cluster/store/setup.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kBlockBytes = 4 << 10;
constexpr uint64_t kRowBytes = 64 << 10;  // The longest run of blocks that can be mended.
constexpr uint64_t kStripeBytes = 1 << 20;
static_assert(kStripeBytes % kChunkBytes == 0 && kChunkBytes % kBlockBytes == 0);

}  // namespace

// As it is stored, one after another. The last is cut short where the rest of `rows` is still zero.
struct ParityStripe {
  uint64_t length = 0;
  std::array<uint64_t, kStripeBytes / kBlockBytes> sums{};
  std::array<uint8_t, kBlockBytes> last_block{};  // So that its sum can grow without a reading of the file.
  std::array<uint8_t, kRowBytes> rows{};          // The XOR of them all.

  [[nodiscard]] uint64_t size_of_block(uint64_t at) const {
    return at < length ? std::min(length - at, kBlockBytes) : 0;
  }
  [[nodiscard]] bool has_block(uint64_t at, ByteView block) const { return hash64(block) == sums[at / kBlockBytes]; }
};

namespace {

void xor_into(uint8_t* sum, ByteView bytes) { std::transform(bytes.begin(), bytes.end(), sum, sum, std::bit_xor{}); }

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
  stripe->length = std::min(stripe->length, kStripeBytes);
  return stripe;
}

// `start` is the stripe's offset in the file, and `at` the block's in the stripe.
bool rebuild(MutableByteView block, const ParityStripe& stripe, const fs::path& file, uint64_t start, uint64_t at) {
  Bytes rebuilt(kBlockBytes);
  copy_bytes(ByteView(stripe.rows).subspan(at % kRowBytes, kBlockBytes), rebuilt.data());
  for (uint64_t other = at % kRowBytes; other < stripe.length; other += kRowBytes) {
    if (Bytes bytes(stripe.size_of_block(other)); other != at && read_into(bytes, file, start + other)) {
      xor_into(rebuilt.data(), bytes);
    }
  }
  rebuilt.resize(block.size());
  if (!stripe.has_block(at, rebuilt)) {
    return false;
  }
  copy_bytes(rebuilt, block.data());
  return true;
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

bool has_parity(const std::string& name) { return name == kSetupFile || fs::path(name).parent_path() == kLogsFolder; }

std::string parity_name(const std::string& name) { return kParityFolder / fs::path(name).stem(); }

ParityWriter::ParityWriter(fs::path path) : path_(std::move(path)), stripe_(std::make_unique<ParityStripe>()) {}

ParityWriter::ParityWriter(const fs::path& run_folder, const std::string& name, uint64_t length)
    : path_(run_folder / parity_name(name)),
      stripes_before_(length / kStripeBytes),
      stripe_(load_stripe(path_, stripes_before_)) {
  const uint64_t rest = length % kStripeBytes;
  if (rest > 0 && stripe_->length == rest) {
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
    xor_into(&stripe.rows[stripe.length % kRowBytes], part);
    copy_bytes(part, &stripe.last_block[filled]);
    stripe.sums[stripe.length / kBlockBytes] = hash64(ByteView(stripe.last_block).first(filled + part.size()));
    stripe.length += part.size();
    bytes = bytes.subspan(part.size());
    if (stripe.length == kStripeBytes) {
      flush();
      stripe_ = std::make_unique<ParityStripe>();
      ++stripes_before_;
    }
  }
}

void ParityWriter::flush() try {
  const DiskWait waiting(path_);
  const ByteView stored = bytes_of(*stripe_).first(offsetof(ParityStripe, rows) + std::min(stripe_->length, kRowBytes));
  fs::create_directory(path_.parent_path());
  demand_room_for_records(path_.parent_path(), stored.size());
  detach_from_hard_links(path_);
  const auto file = FileDescriptor::open(path_, O_WRONLY | O_CREAT);
  file.seek(stripes_before_ * sizeof(ParityStripe));
  file.write_all(stored);
  fs::resize_file(path_, stripes_before_ * sizeof(ParityStripe) + stored.size());
} catch (const std::system_error&) {
  // The records need the room more, and a failing disk shows when they are written.
}

bool read_mended(const fs::path& run_folder, const std::string& name, uint64_t offset, uint64_t length,
                 const std::function<void(ByteView)>& on_chunk) {
  const fs::path file = path_inside(run_folder, name);
  const bool may_mend = has_parity(name) && (name != kSetupFile || !stored_setup_checksum(run_folder));
  const uint64_t size = may_mend ? stamp_of(file).value_or(FileStamp{}).size : 0;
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

}  // namespace simclock::cluster
