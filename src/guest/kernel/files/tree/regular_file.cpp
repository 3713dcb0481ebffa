#include "guest/kernel/files/tree/regular_file.h"

#include <sys/inotify.h>

#include <array>
#include <functional>
#include <optional>
#include <utility>

#include "guest/kernel/core/io_counts.h"
#include "guest/kernel/core/kernel.h"
#include "guest/kernel/core/process_table.h"
#include "guest/kernel/core/thread.h"
#include "guest/kernel/files/disk/disk.h"
#include "guest/kernel/files/disk/page_tables.h"
#include "guest/kernel/files/storage/host_io.h"
#include "guest/kernel/files/storage/torn_sectors.h"
#include "guest/kernel/files/tree/open_regular_file.h"
#include "guest/kernel/files/tree/volume.h"
#include "guest/kernel/memory/guest_memory.h"
#include "guest/machine/machine.h"

namespace simclock::kernel {
namespace {

constexpr int kWriteSeals = F_SEAL_WRITE | F_SEAL_FUTURE_WRITE;

Result<size_t> count_or(size_t count, Errno error) { return count > 0 ? Result<size_t>(count) : error; }

// To free a page takes Linux about a quarter of what it took to add it.
void charge_for_freeing(Volume& volume, uint64_t pages) {
  volume.kernel().charge(volume.kernel().cost_of(&scenario::Profile::file_page, pages) / 4);
}

template <class Free>
void free_pages(const Node& file, Free free) {
  Volume& volume = file.volume();
  const PageCache& cache = file.drive().disk().cache;
  const uint64_t cached = cache.count();
  const uint64_t dirty = cache.dirty().count();
  free();
  charge_for_freeing(volume, cached - cache.count());
  count_io(volume.kernel(), kBytesCancelled, (dirty - cache.dirty().count()) * Pages::kBytesEach);
}

}  // namespace

class RegularFile::Mapping final : public machine::Mappable {
 public:
  Mapping(std::shared_ptr<RegularFile> file, bool may_write, FileClaims::Claim claim)
      : file_(std::move(file)), claim_(std::move(claim)), may_write_(may_write) {
    ++file_->mappings_;
    file_->mappings_that_may_write_ += may_write_ ? 1 : 0;
  }
  ~Mapping() override {
    reads.reset();  // While its file is still there.
    if (mapped_in) {
      // To unmap a page takes about half of what forking it does.
      file_->volume().kernel().charge(&scenario::Profile::page_forked, mapped_in->count() / 2);
    }
    opened.reset();
    --file_->mappings_;
    if (writable_) {
      file_->drop_writable_mapping();
    }
    file_->mappings_that_may_write_ -= may_write_ ? 1 : 0;
    file_->drop_bytes_if_gone();
    if (scratch_ != view_.get()) {
      scratch_->drop_mapping();
    }
  }

  ScratchFile& own_file() {
    if (scratch_ == view_.get()) {
      view_.reset();
      scratch_ = &file_->contents_.scratch_file();
      scratch_->add_mapping(is_in_memory());
    }
    return *scratch_;
  }

  // A file of the host is mapped from one copy in its memory, unless this gives the mapping a cache of its own.
  void cache_original() {
    view_ = std::make_unique<ScratchFile>(file_->volume().scratch(), *original(), file_->size());
    scratch_ = view_.get();
    scratch_->add_mapping();
  }
  ScratchFile* cached_file() { return original() != nullptr ? view_.get() : &own_file(); }

  Result<int> host_descriptor(bool /*for_writing*/) override {
    return cached_file() != nullptr ? scratch_->descriptor_for_mapping() : original()->descriptor_for_mapping();
  }
  void before_load(uint64_t offset, uint64_t length) override {
    if (scratch_ != nullptr) {
      scratch_->before_load(Pages::touched_by(offset, length));
    }
  }
  [[nodiscard]] bool is_worth_loading(uint64_t offset, uint64_t length) const override {
    return scratch_ == nullptr || scratch_->is_worth_loading(Pages::touched_by(offset, length));
  }
  void hold_whole(bool takes_stores) override {
    if (cached_file() != nullptr) {
      scratch_->hold_whole(takes_stores);
    }
  }
  [[nodiscard]] std::string guest_path() const override { return opened ? opened->link_text() : file_->shown_path(); }
  [[nodiscard]] uint64_t inode_number() const override { return file_->inode(); }
  [[nodiscard]] const void* open_file() const override { return opened ? opened.get() : Mappable::open_file(); }

  [[nodiscard]] RegularFile& file() const { return *file_; }

  [[nodiscard]] std::optional<uint64_t> checksum() const override {
    return original() != nullptr && !view_ ? std::optional(original()->checksum()) : std::nullopt;
  }
  void mark_as_translated() override { file_->is_translated_ |= original() == nullptr; }
  [[nodiscard]] bool is_translated() const override { return file_->is_translated_; }
  [[nodiscard]] bool is_in_memory() const override { return original() == nullptr && !file_->is_on_disk(); }
  [[nodiscard]] bool is_mapped_for_writing() const override { return file_->is_mapped_for_writing(); }

  std::shared_ptr<Mappable> for_child() override {
    if ((!mapped_in && !reads) || view_) {
      return nullptr;
    }
    auto child = std::make_shared<Mapping>(file_, may_write_, claim_);
    child->opened = opened;
    child->watches_holes = watches_holes;
    if (reads) {
      child->reads.emplace(reads->pages()).is_random = reads->is_random;
    } else {
      child->mapped_in.emplace();
    }
    if (writable_) {
      child->writable_ = true;
      ++file_->writable_mappings_;
    }
    // The host's mapping is there already, and may outlast the parent's.
    if (scratch_ != nullptr) {
      child->own_file();
    }
    return child;
  }

  void on_lock_change() override {
    if (reads) {
      reads->pages().disk().cache.forget_locks();
    }
  }
  void on_writable() override {
    if (!std::exchange(writable_, true)) {
      file_->add_writable_mapping();
    }
  }
  [[nodiscard]] bool watches_stores() const override {
    return file_->is_on_disk() || file_->memory_pages() != nullptr || mapped_in;
  }
  [[nodiscard]] bool is_ready_for_stores(uint64_t offset, uint64_t length) const override {
    if (!file_->is_on_disk()) {
      return is_at_hand(offset, length);
    }
    const Pages pages = file_->pages()->touched_by(offset, length);
    return stored_to.contains(pages) && file_->drive().disk().open_to_stores.contains(pages);
  }
  // When this comes, and for how many bytes, differs after a restore. So nothing that a guest can see may follow from
  // it.
  void before_store(uint64_t offset, uint64_t length) override {
    file_->before_change(offset, offset + length);
    own_file().before_store(Pages::touched_by(offset, length));
  }
  [[nodiscard]] bool tracks_stores() const override { return scratch_ != nullptr && scratch_->tracks_stores(); }
  uint64_t take_room(uint64_t offset, uint64_t length) override { return file_->take_room(offset, length); }
  uint64_t fill_holes(uint64_t offset, uint64_t length) override { return file_->fill_holes(offset, length); }

  [[nodiscard]] bool watches_loads() const override { return reads || watches_holes || mapped_in; }
  [[nodiscard]] bool is_at_hand(uint64_t offset, uint64_t length) const override {
    if (reads) {
      return reads->is_at_hand(offset, length) && !file_->has_unread_flips_in(offset, length);
    }
    const Pages pages = Pages::touched_by(offset, length);
    // A limit needs each page counted.
    const bool sees_holes =
        file_->takes_room_in_memory() ||
        (!file_->takes_room && mapped_in && (!mapped_in->is_thinned() || has_memory_limit(file_->volume().kernel())));
    return (!mapped_in || mapped_in->contains(pages)) && (!sees_holes || file_->pages_in_memory().contains(pages));
  }
  [[nodiscard]] machine::Range offsets_of_cached(machine::Range pages) const override {
    if (const Pages evicted = scratch_ != nullptr ? scratch_->blocks_among({pages.start, pages.end}) : Pages{};
        !evicted.empty()) {
      return {evicted.first * Pages::kBytesEach, evicted.end * Pages::kBytesEach};
    }
    const Pages own = reads ? file_->pages()->all().within({pages.start, pages.end}) : Pages{};
    return own.empty() ? machine::Range{}
                       : machine::Range{file_->pages()->offset_of(own.first), file_->pages()->offset_of(own.end)};
  }
  Fetched fetch(uint64_t offset, uint64_t length) override {
    const Fetched fetched = reads ? reads->fetch(offset, length) : Fetched{length};
    file_->note_read(offset, fetched.bytes);
    return fetched;
  }

  std::shared_ptr<File> opened;
  std::optional<MappedReads> reads;
  std::optional<PageTables> mapped_in;  // If it pays for faults but never waits.
  bool watches_holes = false;
  machine::Range copied_in_order;
  PageSet stored_to;  // As on Linux, each mapping has a first store of its own.

 private:
  [[nodiscard]] const HostPath* original() const { return file_->contents_.original(); }

  std::shared_ptr<RegularFile> file_;
  FileClaims::Claim claim_;
  bool may_write_;
  std::unique_ptr<ScratchFile> view_;
  ScratchFile* scratch_ = nullptr;  // That, until the file is the guest's own.
  bool writable_ = false;
};

RegularFile::RegularFile(const NodeInfo& info, ByteView bytes)
    : Node(info),
      seals(F_SEAL_SEAL),
      contents_(info.volume.scratch(), bytes),
      was_given_(!bytes.empty()),
      made_in_(was_given_ ? 0 : drive().journal().running()),
      filled_(info.volume.room_of_no_mount()) {}

RegularFile::RegularFile(const NodeInfo& info, HostPath original, uint64_t size)
    : Node(info),
      seals(F_SEAL_SEAL),
      contents_(info.volume.scratch(), std::move(original), size),
      was_given_(true),
      filled_(info.volume.room_of_no_mount()) {}

void RegularFile::describe(struct stat& status) const {
  Node::describe(status);
  status.st_size = static_cast<off_t>(size());
  uint64_t pages = pages_ ? pages_->count() : (size() + kBlockBytes - 1) / kBlockBytes;
  if (takes_room_in_memory()) {
    pages = memory_pages_ ? memory_pages_->count() : 0;
  }
  status.st_blocks = static_cast<blkcnt_t>(pages * (kBlockBytes / S_BLKSIZE));
}

uint64_t RegularFile::next_data(uint64_t offset) const {
  if (!takes_room_in_memory() || was_given_) {
    return pages_ ? pages_->next_data(offset) : offset;
  }
  return memory_pages_ ? std::max(offset, memory_pages_->first_run(offset, size()).first * kBlockBytes) : size();
}

uint64_t RegularFile::next_hole(uint64_t offset) const {
  if (!takes_room_in_memory() || was_given_) {
    return pages_ ? std::min(pages_->next_hole(offset), size()) : size();
  }
  if (memory_pages_ && memory_pages_->holds(offset, 1)) {
    offset = memory_pages_->first_run(offset, size()).end * kBlockBytes;
  }
  return std::min(offset, size());
}

Result<std::shared_ptr<File>> RegularFile::open(Process& /*process*/, int flags) {
  FileClaims::Claim claim;
  if ((flags & O_ACCMODE) == O_WRONLY || (flags & O_ACCMODE) == O_RDWR) {
    claim = TRY(claims.to_write());
  }
  if (pages_) {
    pages_->revive();
  }
  return std::make_shared<OpenRegularFile>(shared_from_this(), flags, std::move(claim));
}

Status RegularFile::check_access(const Credentials& who, int wanted) const {
  if (const HostPath* original = contents_.original(); original != nullptr && wanted != 0) {
    TRY(original->check_readable());
  }
  return Node::check_access(who, wanted);
}

Result<size_t> RegularFile::read(uint64_t offset, UserBuffer& buffer) const {
  const size_t wanted = std::min(buffer.remaining(), size() - std::min(offset, size()));
  std::array<uint8_t, kChunkBytes> chunk;
  size_t done = 0;
  for (bool whole = true; whole && done < wanted;) {
    const auto bytes = std::span(chunk).first(std::min(chunk.size(), wanted - done));
    contents_.read(offset + done, bytes);
    const size_t copied = buffer.copy_out_until_fault(bytes);
    done += copied;
    whole = copied == bytes.size();
  }
  if (done > 0) {
    announce_use(IN_ACCESS);
    note_read(offset, done);
  }
  return wanted == 0 ? 0 : count_or(done, Errno{EFAULT});
}

Result<size_t> RegularFile::write(uint64_t offset, UserBuffer& buffer) {
  if (offset >= kLargestSize) {
    return Errno{EFBIG};
  }
  const size_t wanted = std::min(buffer.remaining(), kLargestSize - offset);
  if ((seals & kWriteSeals) != 0 || ((seals & F_SEAL_GROW) != 0 && offset + wanted > size())) {
    return Errno{EPERM};
  }
  const uint64_t old_size = size();
  std::array<uint8_t, kChunkBytes> chunk;
  size_t done = 0;
  while (done < wanted) {
    const auto room = std::span(chunk).first(std::min(chunk.size(), wanted - done));
    const auto bytes = room.first(buffer.copy_in_until_fault(room));
    if (bytes.empty()) {
      break;
    }
    // Growing brings the rest of the last page into the file.
    clear_tail_for(offset + done);
    before_change(std::min(offset + done, size()), offset + done + bytes.size());
    note_age(offset + done, bytes.size());
    contents_.write(offset + done, bytes);
    done += bytes.size();
  }
  if (MemoryPages* held = memory_pages()) {
    allocate_in_memory(*held, offset, done);
  } else if (!takes_room) {
    allocate_in_memory(filled_, offset, done);
  }
  if (done > 0) {
    forget_flips_in(offset, done);
    after_change(ordered_data_ && ordered_data_->note_write(offset, done, old_size) ? Change::kAny
                                                                                    : Change::kOnlyTimes);
  }
  return count_or(done, Errno{EFAULT});
}

void RegularFile::lock_until(bool is_sole, Instant until) {
  if (pages_ && !drive().is_raw()) {
    pages_->disk().lock_until(pages_->all(), is_sole ? Disk::Lock::kSole : Disk::Lock::kShared, until);
  }
}

void RegularFile::hold_caller_for_lock(bool is_sole) {
  if (pages_) {
    pages_->disk().hold_caller_for_lock(pages_->all(), is_sole ? Disk::Lock::kSole : Disk::Lock::kShared);
  }
}

Status RegularFile::resize(uint64_t size) {
  hold_caller_for_lock(/*is_sole=*/true);
  if (size > kLargestSize) {
    return Errno{EFBIG};
  }
  if (const uint64_t old_size = this->size(); size != old_size) {
    if ((seals & (size > this->size() ? F_SEAL_GROW : F_SEAL_SHRINK)) != 0) {
      return Errno{EPERM};
    }
    before_cached_change(std::min(size, old_size), kLargestSize);
    before_change(std::min(size, old_size), std::max(size, old_size));
    if (size < old_size) {
      if (mappings_ > 0) {
        volume().kernel().machine().drop_copies_from(inode(), size);
      }
      discard(size, kLargestSize - size);
      ages_.forget(Pages::covered_by(size, kLargestSize - size));
    }
    clear_tail_for(size);
    contents_.resize(size);
    // Growing leaves what is reserved past the new end.
    note_step({UndoLog::Kind::kResize, size, size < old_size ? kLargestSize : size});
    note_zeroing_at(std::min(size, old_size));
  } else if (const uint64_t rest = kLargestSize - size;
             memory_pages_ || (pages_ && drive().disk().allocated.count_in(pages_->covered_by(size, rest)) > 0)) {
    // That is how a log gives back the room that it has reserved.
    before_change(size, size);
    discard(size, rest);
    note_step({UndoLog::Kind::kHole, size, kLargestSize});
  }
  mark_modified();
  if (is_on_disk()) {
    changing_data().note_size();
  }
  announce(IN_MODIFY);
  return {};
}

Status RegularFile::fill_with_zeros(uint64_t offset, uint64_t length, UndoLog::Kind how) {
  if ((seals & kWriteSeals) != 0) {
    return Errno{EPERM};
  }
  const uint64_t start = std::min(offset, size());
  const uint64_t end = std::min(offset + length, size());
  if (type() == S_IFBLK) {
    zero_directly(start, end - start);  // It can have no holes.
    return {};
  }
  before_cached_change(offset, length);
  before_change(start, end);
  discard(offset, length);
  // The last page keeps its age, since it may have made the file longer, which the journal does not save.
  if (start < end) {
    ages_.forget(Pages::covered_by(start, std::min(end, size() - 1) - start));
  }
  contents_.fill_with_zeros(start, end - start);
  note_step({how, offset, offset + length});
  if (offset <= size()) {
    journal_size_up_to(end);
  }
  note_zeroing_at(offset);
  note_zeroing_at(offset + length);
  after_change();
  return {};
}

FileRanges RegularFile::nonzero_pages(uint64_t offset, uint64_t length) const {
  FileRanges found;
  const auto look = [&](uint64_t at, ByteView bytes) {
    while (!bytes.empty()) {
      const ByteView part = bytes.first(std::min(bytes.size(), kBlockBytes - at % kBlockBytes));
      if (!is_all_zeros(part)) {
        found += bytes_of_pages(Pages::touched_by(at, 1));
      }
      at += part.size();
      bytes = bytes.subspan(part.size());
    }
  };
  contents_.for_each_chunk(look, offset, offset + length);
  return found & FileRange(offset, offset + length);
}

void RegularFile::fill_disk(uint64_t size) {
  pages()->note_data(pages()->touched_by(0, size));
  contents_.resize(size);
}

void RegularFile::zero_directly(uint64_t offset, uint64_t length) {
  forget_flips_in(offset, length);
  pages()->drop_failed(offset, length);
  pages()->disk().cache.drop(pages()->covered_by(offset, length));
  for (const FileRange& part : nonzero_pages(offset, length)) {
    const uint64_t count = part.upper() - part.lower();
    loans_.end(Pages::touched_by(part.lower(), count));
    before_change(part.lower(), part.upper());
    note_age(part.lower(), count);
    contents_.fill_with_zeros(part.lower(), count);
    ordered_data_->note_direct_write(part.lower(), count);
  }
  watch_stores_again();
  after_change();
}

uint64_t RegularFile::room_for(uint64_t offset, uint64_t length) {
  if (const MemoryPages* held = memory_pages()) {
    return held->room_for(offset, length);
  }
  if (type() == S_IFBLK) {
    return std::min(length, size() - std::min(offset, size()));
  }
  return pages() != nullptr ? pages()->room_for(offset, length) : length;
}

void RegularFile::reserve(uint64_t offset, uint64_t length) {
  if (MemoryPages* held = memory_pages()) {
    allocate_in_memory(*held, offset, length);
  } else if (FilePages* own = pages()) {
    hold_caller_for_lock(/*is_sole=*/true);
    note_unsynced();
    preserve_room(offset, length);
    own->allocate(offset, length);
    note_step({UndoLog::Kind::kReservation, offset, offset + length});
    mark_modified();
  } else if (!takes_room) {
    allocate_in_memory(filled_, offset, length);
  }
}

void RegularFile::journal_size_up_to(uint64_t end) {
  if (ordered_data_) {
    ordered_data_->note_extension(end);
    note_step({UndoLog::Kind::kExtension, end, end});
  }
}

std::shared_ptr<machine::Mappable> RegularFile::map(bool may_write, bool writes, FileClaims::Claim claim) {
  if (may_write && contents_.original() != nullptr) {
    leave_original();
  }
  auto mapping = std::make_shared<Mapping>(shared_as<RegularFile>(), may_write, std::move(claim));
  if (writes) {
    mapping->on_writable();
  }
  return mapping;
}

Status RegularFile::add_seals(int more) {
  if ((more & ~(F_SEAL_SEAL | F_SEAL_SHRINK | F_SEAL_GROW | kWriteSeals)) != 0) {
    return Errno{EINVAL};
  }
  if ((seals & F_SEAL_SEAL) != 0) {
    return Errno{EPERM};
  }
  if ((more & F_SEAL_WRITE) != 0 && mappings_that_may_write_ > 0) {
    return Errno{EBUSY};
  }
  seals |= more;
  return {};
}

void RegularFile::leave_original() {
  pages();  // While it is still known what came from the host.
  contents_.scratch_file();
  volume().kernel().machine().map_again(inode());
}

void RegularFile::before_new_bytes(uint64_t start, uint64_t end) {
  pages();  // While it is still known what came from the host.
  loans_.note_change();
  if (mappings_ > 0 && contents_.original() != nullptr) [[unlikely]] {
    leave_original();
  }
  if (is_translated_) [[unlikely]] {
    volume().kernel().machine().forget_changed_code(inode(), {start, end});
  }
}

void RegularFile::before_change(uint64_t start, uint64_t end) {
  before_new_bytes(start, end);
  if (is_on_disk()) {
    note_unsynced();
  }
  if (undo_) {
    undo_->preserve(contents_, start, end);
    preserve_room(start, end - start);
  }
}

void RegularFile::clear_tail_for(uint64_t new_size) {
  if (new_size > size() && is_on_disk()) {
    contents_.clear_tail();
  }
}

void RegularFile::before_cached_change(uint64_t offset, uint64_t length) {
  if (ordered_data_) {
    ordered_data_->before_cached_change(offset, length);
  }
}

void RegularFile::note_zeroing_at(uint64_t offset) {
  if (ordered_data_) {
    ordered_data_->note_zeroing_at(offset);
  }
}

void RegularFile::note_age(uint64_t offset, uint64_t length) {
  if (is_on_disk()) {
    drive().note_author({&authors_, &unsaved_authors_});
    ages_.note_change(Pages::touched_by(offset, length), volume().kernel().monotonic());
    losses_.settle(*pages(), pages()->touched_by(offset, length));
    if (PageSet& failed = drive().disk().failed; failed.count() > 0) [[unlikely]] {
      failed.remove(pages()->touched_by(offset, length));
    }
  }
}

OrderedData& RegularFile::changing_data() {
  if (!ordered_data_) {
    pages();
    ordered_data_ = std::make_unique<OrderedData>(*this, made_in_);
  }
  return *ordered_data_;
}

void RegularFile::note_unsynced() {
  ++changes_;
  changing_data();
  if (!is_linked()) {
    drive().note_unsynced(*this);
  }
  if (!drive().may_lose_bytes()) {
    undo_.reset();
  } else if (!undo_) {
    undo_ = std::make_unique<UndoLog>(volume().scratch(), size());
  }
}

void RegularFile::preserve_room(uint64_t offset, uint64_t length) {
  if (undo_) {
    pages()->describe_room(offset, length, std::bind_front(&UndoLog::preserve_room, undo_.get()));
  }
}

void RegularFile::add_writable_mapping() {
  ++writable_mappings_;
  before_change(0, 0);
  if (!pages_) {
    mark_modified();  // In memory, a store to a page that has its room is not seen.
  }
}

void RegularFile::drop_writable_mapping() {
  if (--writable_mappings_ == 0 && pages_) {
    pages_->disk().open_to_stores.remove(pages_->all());
  }
}

uint64_t RegularFile::bytes_within(uint64_t offset, uint64_t length) const {
  const uint64_t end = machine::page_ceil(size());
  return offset < end ? std::min(length, end - offset) : 0;
}

uint64_t RegularFile::room_within(uint64_t offset, uint64_t length) {
  const uint64_t within = bytes_within(offset, length);
  return within > 0 ? room_for(offset, within) : 0;
}

uint64_t RegularFile::fill_holes(uint64_t offset, uint64_t length) {
  MemoryPages* held = memory_pages();
  if (held == nullptr) {
    if (!takes_room) {
      allocate_in_memory(filled_, offset, bytes_within(offset, length));
    }
    return bytes_within(offset, length);
  }
  const uint64_t taken = room_within(offset, length);
  allocate_in_memory(*held, offset, taken);
  return taken;
}

uint64_t RegularFile::take_room(uint64_t offset, uint64_t length) {
  const uint64_t taken = room_within(offset, length);
  if (taken == 0) {
    return 0;
  }
  if (MemoryPages* held = memory_pages()) {
    allocate_in_memory(*held, offset, taken);
  } else if (pages() == nullptr) {
    allocate_in_memory(filled_, offset, taken);
  } else {
    before_cached_change(offset, taken);
    before_change(offset, offset + taken);
    note_age(offset, taken);
    ordered_data_->before_data(offset, taken);
    pages()->allocate(offset, taken);
  }
  mark_modified(Change::kOnlyTimes);
  return taken;
}

void RegularFile::allocate_in_memory(MemoryPages& held, uint64_t offset, uint64_t length) {
  held.allocate(offset, length);
  note_pages_in_memory(volume().kernel());
}

void RegularFile::after_change(Change change) {
  mark_modified(change);
  announce_use(IN_MODIFY);
}

void RegularFile::discard(uint64_t offset, uint64_t length) {
  const uint64_t in_memory = pages_to_free();
  forget_flips_in(offset, length);
  loans_.end(Pages::covered_by(offset, length));
  presumed_.remove(Pages::covered_by(offset, length));
  filled_.discard(offset, length);
  if (MemoryPages* held = memory_pages()) {
    held->discard(offset, length);
  } else if (FilePages* own = pages()) {
    hold_caller_for_lock(/*is_sole=*/true);
    lock_until(/*is_sole=*/true, own->disk().hold_caller_for(own->touched_by(offset, length)));
    preserve_room(offset, length);
    losses_.settle(*own, own->covered_by(offset, length));
    free_pages(*this, [&] { own->discard(own->covered_by(offset, length)); });
  }
  if (has_pages_in_memory() && mappings_ > 0) {
    volume().kernel().machine().watch_loads_again();
  }
  charge_for_freeing(volume(), in_memory - pages_to_free());
  watch_stores_again();
}

void RegularFile::drop_clean_pages(uint64_t offset, uint64_t length) {
  const FilePages& own = *pages();
  free_pages(*this, [&] { own.disk().cache.drop_clean(own.covered_by(offset, length)); });
}

void RegularFile::note_step(UndoLog::Step step) {
  if (ordered_data_) {
    // Room that is reserved takes the place of no bytes.
    ordered_data_->note_layout_change(
        step.kind == UndoLog::Kind::kReservation ? Pages{} : Pages::touched_by(step.start, step.end - step.start));
  }
  if (undo_) {
    drive().journal().note_step(*this, undo_->begin(step, contents_));
    watch_stores_again();
  }
}

void RegularFile::watch_stores_again() {
  if (is_mapped_for_writing()) {
    volume().kernel().machine().watch_stores_again();
  }
}

void RegularFile::on_gone() {
  charge_for_freeing(volume(), pages_to_free());
  if (pages_) {
    pages_->disk().hold_caller_for(pages_->all());
    free_pages(*this, [&] { pages_->release(); });
    note_unsynced();  // So that it hears of a power loss that brings it back.
    ordered_data_->note_gone();
    ages_.forget_all();
    drop_bytes_if_gone();
  }
}

void RegularFile::drop_bytes_if_gone() {
  if (undo_ && is_gone() && mappings_ == 0) {
    loans_.end_all();
    undo_->drop_unsynced_bytes(contents_);
  }
}

Transaction RegularFile::layout_changed_in() const {
  return ordered_data_ ? ordered_data_->layout_changed_in() : made_in_;
}

bool RegularFile::takes_room_in_memory() const { return takes_room && facts_of(mount()).magic == TMPFS_MAGIC; }

const PageSet& RegularFile::pages_in_memory() const { return memory_pages_ ? memory_pages_->all() : filled_.all(); }

uint64_t RegularFile::pages_to_free() const {
  return takes_room ? pages_in_memory().count() : std::max(filled_.count(), presumed_.count());
}

MemoryPages* RegularFile::memory_pages() {
  if (!memory_pages_ && takes_room_in_memory()) {
    memory_pages_ = std::make_unique<MemoryPages>(volume().memory_room(mount()));
  }
  return memory_pages_.get();
}

RegularFile* RegularFile::behind(machine::Mappable& mapping) {
  const auto* own = dynamic_cast<Mapping*>(&mapping);
  return own != nullptr ? &own->file() : nullptr;
}

void RegularFile::keep_open(machine::Mappable& mapping, std::shared_ptr<File> file) {
  dynamic_cast<Mapping&>(mapping).opened = std::move(file);
}

File* RegularFile::kept_open_by(machine::Mappable& mapping) { return dynamic_cast<Mapping&>(mapping).opened.get(); }

void RegularFile::read_on_demand(machine::Mappable& mapping) {
  auto& own = dynamic_cast<Mapping&>(mapping);
  if (pages() != nullptr) {
    own.reads.emplace(*pages());
    if (contents_.original() != nullptr && size() > CacheShare::kWorkersBytes) {
      own.cache_original();
    }
  }
  own.watches_holes = memory_pages() != nullptr;
}

// Only `cpu: modelled` charges for faults by their number. But a file in memory must still learn of its pages.
void RegularFile::price_faults(machine::Mappable& mapping) {
  auto& own = dynamic_cast<Mapping&>(mapping);
  const scenario::Cpu::Model model = volume().kernel().spec().cpu.model;
  if (!own.reads && (model == scenario::Cpu::Model::kModelled || own.is_in_memory())) {
    own.mapped_in.emplace();
  }
}

std::optional<uint64_t> RegularFile::map_in(machine::Mappable& mapping, uint64_t offset, uint64_t length) {
  auto& own = dynamic_cast<Mapping&>(mapping);
  length = bytes_within(offset, length);
  if (own.reads) {
    return own.reads->map_in(offset, length);
  }
  if (!own.mapped_in) {
    return std::nullopt;
  }
  const Pages pages = Pages::touched_by(offset, length);
  uint64_t added = 0;
  const auto add = [&](Pages run) { added += own.mapped_in->add(run, presumed_); };
  has_pages_in_memory() ? pages_in_memory().for_each_in(pages, add) : add(pages);
  own.mapped_in->thin_if_scattered(Pages::touched_by(0, size()).end);
  return added;
}

uint64_t RegularFile::pages_of_memory_used_by(machine::Mappable& mapping) {
  const auto* own = dynamic_cast<Mapping*>(&mapping);
  return own != nullptr && own->mapped_in ? std::min(own->mapped_in->count(), own->file().pages_in_memory().count())
                                          : 0;
}

MappedReads* RegularFile::reads_of(machine::Mappable& mapping) {
  auto* own = dynamic_cast<Mapping*>(&mapping);
  return own != nullptr && own->reads ? &*own->reads : nullptr;
}

machine::Range& RegularFile::copied_in_order(machine::Mappable& mapping) {
  return dynamic_cast<Mapping&>(mapping).copied_in_order;
}

Instant RegularFile::note_stores(machine::Mappable& mapping, uint64_t offset, uint64_t length) {
  if (pages() == nullptr) {
    return Instant::min();
  }
  note_age(offset, length);  // The call that stored to them may have begun a sync since.
  dynamic_cast<Mapping&>(mapping).stored_to.add(pages()->touched_by(offset, length));
  return pages()->note_stores(offset, length);
}

void RegularFile::mark_resident_pages(machine::Mappable& mapping, uint64_t offset, MutableByteView resident) {
  const MappedReads* reads = reads_of(mapping);
  const MemoryPages* held = memory_pages();
  const auto is_resident = [&](uint64_t at) {
    if (!is_on_disk()) {
      return held != nullptr ? held->holds(at, 1) : filled_.holds(at, 1);
    }
    // Programs and libraries never wait, and the cache does not hold the holes that have been read.
    return reads == nullptr || drive().disk().has_in_memory(pages()->touched_by(at, 1)) ||
           (reads->has_mapped_in(at, 1) && !drive().disk().with_data.contains(pages()->touched_by(at, 1)));
  };
  for (size_t page = 0; page < resident.size(); ++page) {
    resident[page] = is_resident(offset + page * kBlockBytes) ? 1 : 0;
  }
  if (is_on_disk() || resident.empty()) {
    return;
  }
  // Not every store to memory is seen, but a page that holds anything has had one.
  const uint64_t end = std::min(size(), offset + resident.size() * kBlockBytes);
  dynamic_cast<Mapping&>(mapping).own_file().for_each_chunk(offset, end, [&](uint64_t at, ByteView bytes) {
    for (size_t done = 0; done < bytes.size(); done += kBlockBytes) {
      resident[(at + done - offset) / kBlockBytes] |=
          is_all_zeros(bytes.subspan(done, std::min(kBlockBytes, bytes.size() - done))) ? 0 : 1;
    }
  });
}

FilePages* RegularFile::pages() {
  if (!pages_ && is_on_disk()) {
    pages_.emplace(drive().disk(), size());  // Nothing has changed it yet.
    keep_loaded();
  }
  return pages_ ? &*pages_ : nullptr;
}

FilePages* RegularFile::pages_to_read() {
  const bool is_made_up = contents_.original() == nullptr;
  return !pages_ && (is_made_up || (is_installed() && drive().disk().power_losses() == 0)) ? nullptr : pages();
}

bool RegularFile::is_installed() const {
  const HostPath* original = contents_.original();
  return original != nullptr && original->is_installed();
}

FileSync RegularFile::begin_sync(uint64_t offset, uint64_t length) {
  const ChangeAges::Mark mark = ages_.begin_sync();
  ordered_data_->note_sync(mark, offset, length);
  // The sync does not cover the next store, so that must be seen.
  drive().disk().open_to_stores.remove(pages()->touched_by(offset, length));
  watch_stores_again();
  // As on Linux, writing the last page wipes what has been stored past the end.
  if (offset < size() && offset + length >= size()) {
    contents_.clear_tail();
  }
  const UndoLog::Mark step = undo_ ? undo_->begin({UndoLog::Kind::kSync, offset, offset + length}, contents_) : 0;
  losses_.begin(step, *pages(), pages()->touched_by(offset, length));
  return {.step = step,
          .changes = changes_,
          .ages = mark,
          .pages = Pages::touched_by(offset, length),
          .is_whole = offset == 0 && length >= kLargestSize};
}

FileRanges RegularFile::pages_lost_by(const FileSync& sync) {
  losses_.settle(*pages(), pages()->on_disk(sync.pages).within(pages()->all()));
  return losses_.of(sync.step);
}

void RegularFile::finish_part(const FileSync& sync, FileRange part, bool saves_size) {
  if (undo_) {
    undo_->finish_part(sync.step, part, pages_lost_by(sync), saves_size);
  }
  has_saved_bytes_ |= ages_.note_saved(sync.ages, pages_of(part));
  ordered_data_->note_saved(sync.ages, part);
  // A deleted file has no ages, and may still come back.
  if (!unsaved_authors_.empty() && !unsynced_since() && !is_gone() &&
      drive().disk().failed.first_in(pages()->all()).empty()) {
    unsaved_authors_.clear();
  }
}

void RegularFile::finish_sync(const FileSync& sync) {
  finish_part(sync, bytes_of_pages(sync.pages), true);
  if (sync.is_whole && sync.changes == changes_ && !is_mapped_for_writing() && pages_lost_by(sync).empty()) {
    unlink();
  }
  abandon_sync(sync);
}

void RegularFile::abandon_sync(const FileSync& sync) {
  ages_.end_sync(sync.ages);
  losses_.end(sync.step);
  if (undo_) {
    undo_->abandon(sync.step);
  }
  drop_bytes_if_gone();
}

void RegularFile::finish_step(UndoLog::Mark step) {
  if (undo_) {
    undo_->finish(step);
  }
}

void RegularFile::lose_failed_pages(Pages among) {
  const FilePages& own = *pages();
  Disk& disk = own.disk();
  for (Pages rest = among.within(own.all()); !rest.empty();) {
    const Pages run = disk.failed.first_in(rest);
    const Pages lost = disk.cache.first_absent(run);
    rest.first = lost.empty() ? run.end : lost.end;
    if (!lost.empty()) {
      const FileRange bytes(own.offset_of(lost.first), std::min(size(), own.offset_of(lost.end)));
      losses_.settle(own, lost);
      disk.failed.remove(lost);
      before_new_bytes(bytes.lower(), bytes.upper());
      drive().note_loss(unsaved_authors_);
      undo_->put_back(contents_, bytes, std::bind_front(&SyncLosses::of, &losses_));
    }
  }
}

void RegularFile::flip(uint64_t offset, uint8_t bits) {
  before_new_bytes(offset, offset + 1);
  contents_.flip(offset, bits);
  drive().note_loss(authors_);
  if (undo_) {
    undo_->flip(offset, bits);
  }
  has_had_flips_ = true;
  volume().corruption_notes().watch(place_of(offset, 1), sum_of_sector_at(offset));
  if (mappings_ > 0) {
    volume().kernel().machine().watch_loads_again();
  }
}

guest::CorruptionNotes::Place RegularFile::place_of(uint64_t offset, uint64_t length) const {
  return {pages_->disk().number(), pages_->all().first, offset, length};
}

uint64_t RegularFile::sum_of_sector_at(uint64_t offset) const {
  guest::CorruptionNotes::Sector sector{};
  const uint64_t start = offset / sector.size() * sector.size();
  contents_.read(start, MutableByteView(sector).first(std::min(sector.size(), size() - start)));
  return guest::CorruptionNotes::sum_of(sector);
}

std::vector<guest::CorruptionNotes::Place> RegularFile::flipped_bytes() const {
  return has_had_flips_ ? volume().corruption_notes().flipped_in(place_of(0, 1), place_of(size(), 1))
                        : std::vector<guest::CorruptionNotes::Place>{};
}

bool RegularFile::has_unread_flips_in(uint64_t offset, uint64_t length) const {
  return has_had_flips_ && volume().corruption_notes().has_unread_in(place_of(offset, length));
}

void RegularFile::note_read(uint64_t offset, uint64_t length) const {
  if (has_had_flips_) [[unlikely]] {
    volume().corruption_notes().on_read(place_of(offset, length));
  }
}

void RegularFile::forget_flips_in(uint64_t offset, uint64_t length) const {
  if (has_had_flips_) [[unlikely]] {
    volume().corruption_notes().on_overwrite(place_of(offset, length));
  }
}

void RegularFile::lose_unsynced_changes(const std::optional<guest::Tear>& tear) {
  unlink();
  drive().note_loss(unsaved_authors_);
  std::optional<TornSectors> torn;
  if (tear) {
    torn.emplace(volume().scratch(), contents_, ages_.bytes() - (undo_ ? undo_->being_freed() : FileRanges{}),
                 tear->of(inode()));
  }
  ages_.forget_all();
  FilePages& own = *pages();
  own.revive();
  if (undo_) {
    undo_->roll_back(contents_, std::bind_front(&FilePages::restore_room, &own));
  }
  if (torn) {
    torn->put_into(contents_, [&](uint64_t start, uint64_t end) {
      own.note_data(own.touched_by(start, end - start));
      has_saved_bytes_ = true;
    });
    if (undo_) {
      undo_->take_as_synced(contents_);
    }
  }
  ordered_data_->lose_power();
  contents_.clear_tail();
  for (const guest::CorruptionNotes::Place& byte : flipped_bytes()) {
    volume().corruption_notes().on_power_loss(byte, sum_of_sector_at(byte.offset));
  }
}

}  // namespace simclock::kernel
