#include "blocks/store.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/content_id.h"
#include "base/error.h"
#include "base/sparse_memory.h"
#include "blocks/index.h"

namespace simclock::blocks {
namespace {

// Each writer fills one while another of its own is written, and any thread may be slow over one more.
constexpr uint32_t kBuffersForAWriter = 2;
constexpr uint32_t kSpareBuffers = 2;
// It has addresses for the buffers of so many more writers, which a later plan may bring.
constexpr uint32_t kMostLaterWriters = 256;
constexpr size_t kBlocksInOneRead = 64;
constexpr uint32_t kRingsForAPack = 16;
constexpr uint32_t kLeastDeathsForARing = 64;

const Store* the_store = nullptr;

// Blocks that were lately read in part from the disk. They are found by their names, so none is ever out of date.
struct CachedBlock {
  Name name;
  Block bytes;
};
std::array<CachedBlock, 32> lately_read;

}  // namespace

FileDescriptor Store::create(const std::filesystem::path& scratch, uint32_t writers, uint32_t host) {
  ensure(writers < kMostWriters, "a host has more workers than its store of blocks can serve");
  const uint32_t buffers = kBuffersForAWriter * writers + kSpareBuffers;
  FileDescriptor memory = make_sparse_memory_file(
      "simclock-blocks", sizeof(Tables) + (buffers + kBuffersForAWriter * kMostLaterWriters) * kBufferBytes);
  const Store store(memory);
  Header& header = store.tables_->header;
  header.key.draw();
  check_call(getrandom(&header.first_id, sizeof header.first_id, 0), "cannot draw names for packs");
  const std::string folder = scratch / fmt::format("blocks-{:08x}", header.first_id >> 32);
  folder.copy(header.folder.data(), header.folder.size() - 1);
  header.host = std::min(host, host_of(~PackId{0}));
  header.writers = writers;
  for (; header.free_buffers < buffers; ++header.free_buffers) {
    header.buffers[header.free_buffers] = buffers - header.free_buffers;
  }
  return memory;
}

Store::Store(const FileDescriptor& memory, uint32_t writer) : writer_(writer) {
  struct stat status {};
  check_call(fstat(memory.get(), &status), "cannot find the store of blocks");
  mapped_bytes_ = status.st_size;
  void* const start = mmap(nullptr, mapped_bytes_, PROT_READ | PROT_WRITE, MAP_SHARED, memory.get(), 0);
  if (start == MAP_FAILED) {
    throw InputError(cause_of_refused_memory());
  }
  madvise(start, mapped_bytes_, MADV_DONTDUMP);
  tables_ = static_cast<Tables*>(start);
}

Store::~Store() { munmap(tables_, mapped_bytes_); }

bool Store::admit_writers(uint32_t writers) const {
  if (writers >= kMostWriters ||
      sizeof(Tables) + (kBuffersForAWriter * writers + kSpareBuffers) * kBufferBytes > mapped_bytes_) {
    return false;
  }
  Header& header = tables_->header;
  for (const Locked locked(*tables_, header.lock); header.writers < writers; ++header.writers) {
    for (uint32_t added = 1; added <= kBuffersForAWriter; ++added) {
      header.buffers[header.free_buffers++] = kBuffersForAWriter * header.writers + kSpareBuffers + added;
    }
  }
  return true;
}

std::optional<BlockId> Store::put(const uint8_t* block, GuestId owner) const {
  if (is_all_zeros({block, kBlockBytes})) {
    return kZeros;
  }
  return put(block, tables_->header.key.name_of(block), owner);
}

size_t Store::put(ByteView bytes, GuestId owner, std::span<BlockId> blocks) const {
  constexpr size_t kMostAtOnce = 16;
  std::array<std::optional<Name>, kMostAtOnce> names;
  const size_t count = std::min(blocks.size(), names.size());
  // Each look-up needs the one before, and has the time of naming a block to arrive.
  for (size_t next = 0; next < count + 2; ++next) {
    if (next < count && !is_all_zeros(bytes.subspan(next * kBlockBytes, kBlockBytes))) {
      names[next] = tables_->header.key.name_of(&bytes[next * kBlockBytes]);
      Index::expect_shard(*tables_, *names[next]);
    }
    next - 1 < count&& names[next - 1] ? Index::expect_bucket(*tables_, *names[next - 1]) : void();
    next - 2 < count&& names[next - 2] ? Index::expect_entry(*tables_, *names[next - 2]) : void();
  }
  for (size_t done = 0; done < count; ++done) {
    const std::optional<BlockId> block = names[done] ? put(&bytes[done * kBlockBytes], *names[done], owner) : kZeros;
    if (!block) {
      return done;
    }
    blocks[done] = *block;
  }
  return count;
}

std::optional<BlockId> Store::put(const uint8_t* block, const Name& name, GuestId owner) const {
  do {
    Index index(*tables_, name);
    if (const BlockId found = index.find(); found != kZeros) {
      return found;
    }
    if (const BlockId added = add(index, block, owner); added != kZeros) {
      return added;
    }
  } while (open_a_pack());
  return std::nullopt;
}

BlockId Store::find(const Name& name) const { return Index(*tables_, name).find(); }

BlockId Store::add(Index& index, const uint8_t* block, GuestId owner) const {
  const PackNumber number = tables_->writers[writer_].open_pack;
  Pack& pack = tables_->packs[number];
  const Locked locked(*tables_, pack.lock);
  if (pack.state != Pack::State::kOpen || pack.writer != writer_) {
    return kZeros;
  }
  const uint32_t slot = pack.free_slot != 0 ? pack.free_slot - 1 : pack.slots;
  if (slot == pack.most_slots) {
    tables_->seal(number);
    return kZeros;
  }
  uint8_t* const room = tables_->block_in(pack.buffer, slot);
  if (slot == pack.slots) {
    ++pack.slots;
    // A read maps 16 of a used buffer's pages at a fault, where a write maps one.
    static_cast<void>(*static_cast<volatile uint8_t*>(room));
  } else {
    pack.free_slot = tables_->slots[place_at(number, slot)].end;
  }
  copy_bytes({block, kBlockBytes}, room);
  return index.insert(place_at(number, slot), owner);
}

bool Store::open_a_pack() const {
  Header& header = tables_->header;
  Writer& writer = tables_->writers[writer_];
  if (tables_->packs[writer.open_pack].state == Pack::State::kSealed) {
    tables_->ring();
  }
  uint32_t buffer = 0;
  if (const Locked locked(*tables_, header.lock); header.free_buffers > 0) {
    buffer = header.buffers[--header.free_buffers];
  } else {
    return false;
  }
  // Where blocks are rewritten, a larger pack lets more of them die before they reach the disk.
  const bool is_rewriting = writer.late_deaths.exchange(0) > writer.most_slots / 2;
  writer.most_slots = std::clamp(is_rewriting ? 2 * writer.most_slots : writer.most_slots - writer.most_slots / 8,
                                 tables_->slots_in_a_full_pack(), kMostSlots);
  Pack& pack = tables_->packs[writer.open_pack = tables_->make_pack(writer_)];
  pack.most_slots = writer.most_slots;
  pack.buffer = buffer;
  pack.state = Pack::State::kOpen;
  return true;
}

void Store::hold(BlockId block) const {
  if (block != kZeros) {
    add_reference(tables_->entries[block]);
  }
}

void Store::release(BlockId block) const {
  if (block == kZeros) {
    return;
  }
  Entry& entry = tables_->entries[block];
  for (uint32_t count = entry.references.load(std::memory_order_relaxed); count > 1;) {
    if (count >= Entry::kForever || entry.references.compare_exchange_weak(count, count - 1)) {
      return;
    }
  }
  bool has_work = false;
  if (Index index(*tables_, entry.name); --entry.references == 0) {
    has_work = leave(index.erase(block));
  }
  if (has_work) {
    tables_->ring();
  }
}

bool Store::leave(Place place) const {
  Pack& pack = tables_->packs[pack_of(place)];
  const Locked locked(*tables_, pack.lock);
  const uint32_t live = --pack.live;
  if (pack.state == Pack::State::kOpen) {
    tables_->slots[place] = {kZeros, std::exchange(pack.free_slot, slot_of(place) + 1)};
    return false;
  }
  ++tables_->writers[pack.writer].late_deaths;
  // A keeper may collect once a third is dead, and nothing else wakes it if the guests write no more.
  const uint32_t step = std::max(pack.written / kRingsForAPack, kLeastDeathsForARing);
  return live == 0 || live == pack.written / 2 || (3 * live < 2 * pack.written && live % step == 0);
}

// A buffer is given to another pack only after this one has let go of it.
bool Store::read_from_memory(BlockId block, size_t offset, MutableByteView bytes) const {
  const Entry& entry = tables_->entries[block];
  const Place place = entry.place;
  const Pack& pack = tables_->packs[pack_of(place)];
  const uint32_t buffer = pack.buffer;
  if (buffer == 0) {
    return false;
  }
  std::copy_n(tables_->block_in(buffer, slot_of(place)) + offset, bytes.size(), bytes.data());
  std::atomic_thread_fence(std::memory_order_acquire);
  return pack.buffer == buffer && entry.place == place;
}

// It takes no lock, so the pack may be emptied and removed meanwhile. A block that has its name is right all the same.
size_t Store::read_from_disk(std::span<const BlockId> blocks, MutableByteView bytes, OpenPacks& open) const {
  const auto place_of = [&](size_t index) { return tables_->entries[blocks[index]].place.load(); };
  const Place first = place_of(0);
  ensure(first != kNowhere, "a guest's file refers to a block that has been freed");
  const uint64_t serial = tables_->packs[pack_of(first)].serial;
  const uint32_t start = tables_->start_of(first);
  std::array<uint32_t, kBlocksInOneRead + 1> ends{0};
  size_t count = 0;
  for (; count < std::min({blocks.size(), kBlocksInOneRead, size_t{kMostSlots - slot_of(first)}}) &&
         place_of(count) == first + count;
       ++count) {
    ends[count + 1] =
        std::clamp<uint32_t>(tables_->slots[first + count].end - start, ends[count], ends[count] + kBlockBytes);
  }
  int file = open.find(serial);
  if (file < 0 && (file = ::open(tables_->path_of(serial).c_str(), O_RDONLY | O_CLOEXEC)) >= 0) {
    open.keep(serial, file);
  }
  const ssize_t got = file < 0 ? -1 : TEMP_FAILURE_RETRY(pread(file, bytes.data(), ends[count], start));
  const int error = errno;
  bool is_sound = got == ends[count];
  // From the last, so that none is unpacked over another.
  for (size_t index = count; is_sound && index-- > 0;) {
    const MutableByteView block = bytes.subspan(index * kBlockBytes, kBlockBytes);
    if (ends[index + 1] != (index + 1) * kBlockBytes) {
      Block stored;
      const size_t size = ends[index + 1] - ends[index];
      std::copy_n(&bytes[ends[index]], size, stored.data());
      is_sound = unpack(ByteView(stored).first(size), block);
    }
    is_sound = is_sound && is(blocks[index], block.data());
  }
  if (is_sound || place_of(0) != first) {
    return is_sound ? count : 0;
  }
  if (got < 0) {
    throw std::system_error(error, std::generic_category(), "read " + tables_->path_of(serial).string());
  }
  throw std::runtime_error(damage_to(tables_->path_of(serial)));
}

void Store::read(std::span<const BlockId> blocks, MutableByteView bytes, OpenPacks& open) const {
  while (!blocks.empty()) {
    size_t done = 1;
    if (blocks.front() == kZeros) {
      std::fill_n(bytes.data(), kBlockBytes, 0);
    } else if (!read_from_memory(blocks.front(), 0, bytes.first(kBlockBytes))) {
      done = read_from_disk(blocks, bytes, open);
    }
    blocks = blocks.subspan(done);
    bytes = bytes.subspan(done * kBlockBytes);
  }
}

void Store::read_part(BlockId block, size_t offset, MutableByteView bytes, OpenPacks& open) const {
  if (block == kZeros) {
    std::ranges::fill(bytes, 0);
  } else if (!read_from_memory(block, offset, bytes)) {
    const Name& name = tables_->entries[block].name;
    CachedBlock& cached = lately_read[name.high % lately_read.size()];
    if (cached.name != name) {
      cached.name = {};
      read({&block, 1}, cached.bytes, open);
      cached.name = name;
    }
    std::copy_n(&cached.bytes[offset], bytes.size(), bytes.data());
  }
}

bool Store::is(BlockId block, const uint8_t* bytes) const {
  return block == kZeros ? is_all_zeros({bytes, kBlockBytes})
                         : tables_->entries[block].name == tables_->header.key.name_of(bytes);
}

uint64_t Store::sum_of(BlockId block) const {
  if (block == kZeros) {
    return 0;
  }
  if (Block bytes; read_from_memory(block, 0, bytes)) {
    return block_sum(bytes);
  }
  // No block moves while its shard is locked.
  const Index index(*tables_, tables_->entries[block].name);
  return tables_->slots[tables_->entries[block].place].sum;
}

uint64_t Store::bytes_owned_by(GuestId guest) const { return uint64_t{tables_->owned[guest]} * kBlockBytes; }

RoomTally& Store::room() const { return tables_->header; }

std::filesystem::path Store::folder() const { return tables_->header.folder.data(); }

uint64_t Store::bytes_on_disk() const { return tables_->header.stored_bytes; }

uint64_t Store::packs_removed() const { return tables_->header.packs_removed; }

const NameKey& Store::key() const { return tables_->header.key; }

Hints& Store::hints() const { return tables_->hints; }

// A buffer may go to another pack meanwhile, which only makes some hints useless.
void Store::hint_at_unwritten_blocks() const {
  for (PackNumber number = tables_->header.last_pack; number > 0; --number) {
    const Pack& pack = tables_->packs[number];
    for (uint32_t slot = 0, buffer = pack.buffer; buffer != 0 && pack.writer == writer_ && slot < pack.slots; ++slot) {
      tables_->hints.note_block(tables_->block_in(buffer, slot));
    }
  }
}

uint32_t Store::writers() const { return tables_->header.writers; }

uint32_t Store::most_blocks() const { return tables_->header.last_block; }

HeldBlock HeldBlock::again() const {
  the_store->hold(block_);
  return HeldBlock(block_);
}

void HeldBlock::release() const noexcept {
  try {
    the_store->release(block_);
  } catch (const Abandoned&) {
    // No count matters any more.
  }
}

void set_host_store(const Store& store) { the_store = &store; }

const Store& host_store() { return *the_store; }

}  // namespace simclock::blocks
