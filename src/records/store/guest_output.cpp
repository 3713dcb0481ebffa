#include "records/store/guest_output.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <mutex>

#include "base/anchored.h"
#include "base/error.h"
#include "base/file_descriptor.h"
#include "records/store/folder_tree.h"

namespace simclock::records {
namespace {

namespace fs = std::filesystem;
using guest::OutputStream;

constexpr size_t kMostWaitingBytes = 16 << 20;

}  // namespace

std::string_view name_of(OutputStream stream) {
  static constexpr std::array<std::string_view, 3> kNames = {"stdout", "stderr", "strace"};
  return kNames.at(static_cast<size_t>(stream));
}

OutputAppender::OutputAppender(const fs::path& results, std::vector<std::string> guests)
    : results_(results), guests_(std::move(guests)) {
  std::mutex mutex;
  for_each_of_many(guests_.size(), [&](GuestId guest) {
    const fs::path folder = guest_folder(results_.path(), guests_[guest]);
    const bool is_new = anchored::create_directories(folder);
    for (const OutputStream stream : {OutputStream::kStdout, OutputStream::kStderr, OutputStream::kStrace}) {
      const fs::path path = folder / name_of(stream);
      if (const anchored::Path place(path); !is_new && fs::exists(place.get())) {
        const std::scoped_lock lock(mutex);
        lengths_[{guest, stream}].found = fs::file_size(place.get());
      } else if (stream != OutputStream::kStrace) {
        FileDescriptor::open(path, O_WRONLY | O_CREAT);
      }
    }
  });
}

fs::path OutputAppender::name_in_results(const Owner& owner) const {
  return guest_folder({}, guests_[owner.first]) / name_of(owner.second);
}

fs::path OutputAppender::path_of(const Owner& owner) const { return results_.path() / name_in_results(owner); }

FileStarts OutputAppender::written() const {
  FileStarts files;
  for (const auto& [owner, lengths] : lengths_) {
    if (lengths.flushed.length > 0) {
      files[name_in_results(owner)] = lengths.flushed;
    }
  }
  return files;
}

void OutputAppender::go_on_from(const FileStarts& written) {
  for (auto& [owner, lengths] : lengths_) {
    if (const auto file = written.find(name_in_results(owner)); file != written.end()) {
      lengths.flushed = file->second;
    }
  }
}

fs::path OutputAppender::path_to_change(const Owner& owner) const {
  fs::path path = path_of(owner);
  detach_from_hard_links(path);
  return path;
}

void OutputAppender::append(GuestId guest, const Output& output) {
  simclock::append(waiting_[{guest, output.stream}], output.text);
  waiting_bytes_ += output.text.size();
  if (waiting_bytes_ >= kMostWaitingBytes) {
    flush();
  }
}

void OutputAppender::flush() {
  waiting_bytes_ = 0;
  std::vector<std::pair<Owner, ByteView>> texts;
  for (const auto& [owner, text] : waiting_) {
    lengths_.try_emplace(owner);
    texts.emplace_back(owner, text);
  }
  for_each_of_many(texts.size(), [&](size_t item) {
    const auto& [owner, text] = texts[item];
    const Lengths& lengths = lengths_.at(owner);
    const auto more =
        static_cast<off_t>(lengths.flushed.length + text.size() - std::max(lengths.found, lengths.flushed.length));
    const auto file =
        FileDescriptor::open(more > 0 ? path_to_change(owner) : path_of(owner), O_WRONLY | O_CREAT | O_NOFOLLOW);
    if (more > 0 && fallocate(file.get(), FALLOC_FL_KEEP_SIZE, lseek(file.get(), 0, SEEK_END), more) != 0 &&
        (errno == ENOSPC || errno == EDQUOT)) {
      throw_errno("cannot write");
    }
  });
  const auto written = std::exchange(waiting_, {});
  for_each_of_many(texts.size(), [&](size_t item) { write(texts[item].first, texts[item].second); });
}

void OutputAppender::write(const Owner& owner, ByteView text) {
  Lengths& lengths = lengths_.at(owner);
  size_t same = 0;
  if (lengths.flushed.length < lengths.found) {
    const auto file = FileDescriptor::open(path_of(owner), O_RDONLY | O_NOFOLLOW);
    Bytes found(text.size());
    file.seek(lengths.flushed.length);
    found.resize(file.read_fully(found));
    same = std::ranges::mismatch(found, text).in1 - found.begin();
    lengths.has_differed |= same < found.size();
  }
  if (same < text.size()) {
    const auto file = FileDescriptor::open(path_to_change(owner), O_WRONLY | O_NOFOLLOW);
    file.seek(lengths.flushed.length + same);
    file.write_all(text.subspan(same));
  }
  lengths.flushed.add(text);
}

void OutputAppender::cut_strays(bool is_complete) {
  for (auto& [owner, lengths] : lengths_) {
    if (lengths.found > lengths.flushed.length && (is_complete || lengths.has_differed)) {
      anchored::resize_file(path_to_change(owner), lengths.flushed.length);
      lengths.found = lengths.flushed.length;
    }
  }
}

}  // namespace simclock::records
