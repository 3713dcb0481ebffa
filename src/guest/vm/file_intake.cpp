#include "guest/vm/file_intake.h"

#include <cstring>
#include <utility>

#include "base/content_id.h"
#include "base/hash.h"
#include "guest/sent_file.h"

namespace simclock::vm {

void FileIntake::begin_attempt() {
  is_attempt_over_ = false;
  loss_.reset();
}

void FileIntake::on_notice(const InitNotice& notice, ByteView bytes) {
  using Kind = InitNotice::Kind;
  ++notices_;
  if (notice.kind == Kind::kFileBegin) {
    go_to(notice.index, as_text(bytes));
    if (begun_.insert(hash64(as_view(path_))).second) {
      sink_.begin(path_, notice.value);
      written_ = 0;
    }
  } else if (notice.kind == Kind::kFileLost) {
    cut_short();
    go_to(notice.index, as_text(bytes));
    loss_ = loss_.value_or(path_ + ": " + std::strerror(static_cast<int>(notice.value)));
  } else if (notice.kind == Kind::kFilesDone) {
    is_attempt_over_ = true;
  } else if (!written_) {
    return;
  } else if (notice.kind == Kind::kFileIdentity) {
    written_ = sink_.end_as_other_name(notice.value) ? std::nullopt : written_;
  } else if (notice.kind == Kind::kFileId && bytes.size() == sizeof(ContentId)) {
    const auto id = load<ContentId>(bytes.data());
    if (const auto path = guest::path_of_sent(id)) {
      twin_.emplace(id, *path);
    }
  } else if (notice.kind == Kind::kFileContents) {
    take_contents(notice.value, bytes);
  } else if (notice.kind == Kind::kFileEnd) {
    end_file(notice.value);
  }
}

void FileIntake::take_contents(uint64_t offset, ByteView bytes) {
  if (twin_ && !twin_->goes_on_with(offset, bytes)) {
    std::exchange(twin_, std::nullopt)->hand_over(sink_);
  }
  twin_ ? void() : sink_.contents(offset, bytes);
  written_ = offset + bytes.size();
}

void FileIntake::end_file(uint64_t size) {
  std::optional<SentTwin> twin = std::exchange(twin_, std::nullopt);
  if (twin && size == twin->id().size && twin->goes_on_with(size, {})) {
    sink_.end_as_sent(twin->id());
  } else {
    twin ? twin->hand_over(sink_) : void();
    sink_.end(size);
  }
  written_.reset();
}

void FileIntake::on_failure(std::string_view reason) {
  cut_short();
  loss_ = reason;
  is_attempt_over_ = true;
}

std::vector<std::string> FileIntake::losses() const {
  std::vector<std::string> losses;
  for (const std::string& path : cut_files_) {
    losses.push_back("only the start of its file " + path + " could be read back");
  }
  if (loss_) {
    losses.push_back("not all of its files could be read back from its disk: " + *loss_);
  }
  return losses;
}

void FileIntake::go_to(uint32_t depth, std::string_view name) {
  path_sizes_.resize(std::min<size_t>(depth, path_sizes_.size()));
  path_.resize(path_sizes_.empty() ? 0 : path_sizes_.back());
  path_.append(path_.empty() ? "" : "/").append(name);
  path_sizes_.push_back(path_.size());
}

void FileIntake::cut_short() {
  if (written_) {
    end_file(*written_);
    cut_files_.push_back(path_);
  }
}

}  // namespace simclock::vm
