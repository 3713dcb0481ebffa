#include "guest/vm/file_intake.h"

#include <cstring>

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
  } else if (notice.kind == Kind::kFileId && bytes.size() == sizeof(ContentId)) {
    const auto id = load<ContentId>(bytes.data());
    if (id.size > guest::FileSink::kLargestUnshared && sink_.end_by_reference(id, guest::was_sent(id))) {
      written_.reset();
    }
  } else if (notice.kind == Kind::kFileContents) {
    sink_.contents(notice.value, bytes);
    written_ = notice.value + bytes.size();
  } else if (notice.kind == Kind::kFileEnd) {
    sink_.end(notice.value);
    written_.reset();
  }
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
    sink_.end(*written_);
    written_.reset();
    cut_files_.push_back(path_);
  }
}

}  // namespace simclock::vm
