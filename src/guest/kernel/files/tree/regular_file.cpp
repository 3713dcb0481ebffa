#include "guest/kernel/files/tree/regular_file.h"

#include <sys/inotify.h>

#include <array>
#include <optional>
#include <utility>

#include "guest/kernel/core/kernel.h"
#include "guest/kernel/files/disk/disk.h"
#include "guest/kernel/files/storage/host_io.h"
#include "guest/kernel/files/tree/open_regular_file.h"
#include "guest/kernel/files/tree/volume.h"
#include "guest/machine/machine.h"

namespace simclock::kernel {
namespace {

constexpr std::array kInstalledFolders{"/usr/", "/bin/", "/sbin/", "/lib/", "/lib64/", "/etc/"};
constexpr int kWriteSeals = F_SEAL_WRITE | F_SEAL_FUTURE_WRITE;

Result<size_t> count_or(size_t count, Errno error) { return count > 0 ? Result<size_t>(count) : error; }

}  // namespace

// A mapping of the host's file stays one if the guest later changes the file, and so does its restored copy.
class RegularFile::Mapping final : public machine::Mappable {
 public:
  Mapping(std::shared_ptr<RegularFile> file, bool may_write) : file_(std::move(file)), may_write_(may_write) {
    file_->mappings_that_may_write_ += may_write_ ? 1 : 0;
    if (const HostPath* original = file_->contents_.original(); original != nullptr && !may_write) {
      original_ = *original;
    }
  }
  ~Mapping() override {
    file_->writable_mappings_ -= writable_ ? 1 : 0;
    file_->mappings_that_may_write_ -= may_write_ ? 1 : 0;
    if (scratch_ != nullptr) {
      scratch_->drop_mapping();
    }
  }

  Result<int> host_descriptor(bool /*for_writing*/) override {
    if (original_) {
      return original_->descriptor_for_mapping();
    }
    if (scratch_ == nullptr) {
      scratch_ = &file_->contents_.scratch_file();
      scratch_->add_mapping();
    }
    return scratch_->descriptor_for_mapping();
  }
  [[nodiscard]] std::string guest_path() const override { return file_->shown_path(); }
  [[nodiscard]] uint64_t inode_number() const override { return file_->inode(); }

  [[nodiscard]] RegularFile& file() const { return *file_; }

  [[nodiscard]] std::optional<uint64_t> checksum() const override {
    return original_ ? std::optional(original_->checksum()) : std::nullopt;
  }
  void mark_as_translated() override { file_->is_translated_ |= !original_; }
  [[nodiscard]] bool is_translated() const override { return file_->is_translated_; }
  [[nodiscard]] bool is_in_memory() const override { return !original_ && file_->mount() != Mount::kDisk; }
  [[nodiscard]] bool is_mapped_for_writing() const override { return !original_ && file_->writable_mappings_ > 0; }

  void on_writable() override {
    if (!std::exchange(writable_, true)) {
      ++file_->writable_mappings_;
      file_->stored_through_mapping_ = true;
      file_->before_change(0, 0);
      file_->mark_modified();
    }
  }
  [[nodiscard]] bool watches_stores() const override { return file_->is_at_risk(); }
  void before_store(uint64_t offset, uint64_t length) override { file_->before_change(offset, offset + length); }

 private:
  std::shared_ptr<RegularFile> file_;
  bool may_write_;
  std::optional<HostPath> original_;
  ScratchFile* scratch_ = nullptr;
  bool writable_ = false;
};

RegularFile::RegularFile(const NodeInfo& info, ByteView bytes)
    : Node(info), seals(F_SEAL_SEAL), contents_(info.volume.scratch(), bytes) {}

RegularFile::RegularFile(const NodeInfo& info, HostPath original, uint64_t size)
    : Node(info), seals(F_SEAL_SEAL), contents_(info.volume.scratch(), std::move(original), size) {}

void RegularFile::describe(struct stat& status) const {
  Node::describe(status);
  status.st_size = static_cast<off_t>(size());
  status.st_blocks = static_cast<blkcnt_t>((size() + kBlockBytes - 1) / kBlockBytes * (kBlockBytes / S_BLKSIZE));
}

Result<std::shared_ptr<File>> RegularFile::open(Process& /*process*/, int flags) {
  if (pages_) {
    pages_->revive();
    if (stored_through_mapping_ && pages_->is_first_use_since_power_loss()) {
      pages_->survey(contents_);
    }
  }
  return std::make_shared<OpenRegularFile>(shared_from_this(), flags);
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
  std::array<uint8_t, kChunkBytes> chunk;
  size_t done = 0;
  while (done < wanted) {
    const auto room = std::span(chunk).first(std::min(chunk.size(), wanted - done));
    const auto bytes = room.first(buffer.copy_in_until_fault(room));
    if (bytes.empty()) {
      break;
    }
    before_change(offset + done, offset + done + bytes.size());
    contents_.write(offset + done, bytes);
    done += bytes.size();
  }
  if (done > 0) {
    after_change();
  }
  return count_or(done, Errno{EFAULT});
}

Status RegularFile::resize(uint64_t size) {
  if (size > kLargestSize) {
    return Errno{EFBIG};
  }
  if (size != this->size()) {
    if ((seals & (size > this->size() ? F_SEAL_GROW : F_SEAL_SHRINK)) != 0) {
      return Errno{EPERM};
    }
    before_change(size, this->size());
    if (size < this->size()) {
      before_discard(size, kLargestSize);
    }
    contents_.resize(size);
  }
  mark_modified();
  announce(IN_MODIFY);
  return {};
}

Status RegularFile::fill_with_zeros(uint64_t offset, uint64_t length) {
  if ((seals & kWriteSeals) != 0) {
    return Errno{EPERM};
  }
  before_discard(offset, length);
  if (offset < size()) {
    length = std::min(length, size() - offset);
    before_change(offset, offset + length);
    contents_.fill_with_zeros(offset, length);
  }
  after_change();
  return {};
}

std::shared_ptr<machine::Mappable> RegularFile::map(bool may_write, bool writes) {
  if (may_write && contents_.original() != nullptr) {
    mark_changed();
    pages();
  }
  auto mapping = std::make_shared<Mapping>(shared_as<RegularFile>(), may_write);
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

void RegularFile::before_change(uint64_t start, uint64_t end) {
  if (is_translated_) [[unlikely]] {
    volume().kernel().machine().forget_changed_code(inode(), {std::min(start, end), std::max(start, end)});
  }
  if (mount() != Mount::kDisk) {
    return;
  }
  pages();  // While it is still known what came from the host.
  if (!is_linked()) {
    volume().note_unsynced(*this);
  }
  if (!volume().will_lose_power()) {
    undo_.reset();
    return;
  }
  if (!undo_) {
    undo_ = std::make_unique<UndoLog>(volume().scratch(), size());
  }
  undo_->preserve(contents_, start, end);
}

void RegularFile::after_change() {
  mark_modified();
  announce_use(IN_MODIFY);
}

void RegularFile::before_discard(uint64_t offset, uint64_t length) {
  if (FilePages* own = pages()) {
    own->discard(own->covered_by(offset, length));
    discarded_since_sync_ = true;
  }
}

void RegularFile::on_gone() {
  if (pages_) {
    pages_->release();
    before_change(0, 0);  // So that it hears of a power loss that brings it back.
  }
}

RegularFile* RegularFile::behind(machine::Mappable& mapping) {
  const auto* own = dynamic_cast<Mapping*>(&mapping);
  return own != nullptr ? &own->file() : nullptr;
}

FilePages* RegularFile::pages() {
  if (!pages_ && mount() == Mount::kDisk) {
    pages_.emplace(volume().disk(), contents_.original() != nullptr ? size() : 0);
    keep_loaded();
  }
  return pages_ ? &*pages_ : nullptr;
}

FilePages* RegularFile::pages_to_read() {
  const bool is_made_up = contents_.original() == nullptr;
  return !pages_ && (is_made_up || (is_installed() && volume().disk().power_losses() == 0)) ? nullptr : pages();
}

bool RegularFile::is_installed() const {
  const HostPath* original = contents_.original();
  return original != nullptr && !original->bundled() && std::ranges::any_of(kInstalledFolders, [&](const char* folder) {
           return original->text().starts_with(folder);
         });
}

void RegularFile::finish_sync() {
  Node::finish_sync();
  unlink();
  discarded_since_sync_ = false;
  if (undo_) {
    undo_->reset(contents_);
  }
  if (writable_mappings_ > 0) {
    before_change(0, 0);
    if (is_at_risk()) {
      volume().kernel().machine().watch_stores_again();
    }
  }
}

void RegularFile::lose_unsynced_changes() {
  unlink();
  if (undo_) {
    undo_->roll_back(contents_);
  }
  FilePages& own = *pages();
  own.revive();
  own.discard(own.covered_by(size(), kLargestSize));
  if (std::exchange(discarded_since_sync_, false)) {
    own.survey(contents_);
  }
}

}  // namespace simclock::kernel
