#include "records/store/guest_output.h"

#include <fcntl.h>

#include <array>

#include "base/file_descriptor.h"

namespace simclock::records {
namespace {

using guest::OutputStream;

constexpr size_t kMostWaitingBytes = 16 << 20;

}  // namespace

std::string_view name_of(OutputStream stream) {
  static constexpr std::array<std::string_view, 3> kNames = {"stdout", "stderr", "strace"};
  return kNames.at(static_cast<size_t>(stream));
}

OutputAppender::OutputAppender(std::filesystem::path results, std::vector<std::string> guests)
    : results_(std::move(results)), guests_(std::move(guests)) {
  for (const std::string& guest : guests_) {
    const auto folder = guest_folder(results_, guest);
    if (!std::filesystem::create_directories(folder)) {
      std::filesystem::remove(folder / name_of(OutputStream::kStrace));
    }
    for (const OutputStream stream : {OutputStream::kStdout, OutputStream::kStderr}) {
      FileDescriptor::open(folder / name_of(stream), O_WRONLY | O_CREAT | O_TRUNC);
    }
  }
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
  for (const auto& [owner, text] : std::exchange(waiting_, {})) {
    const auto path = guest_folder(results_, guests_[owner.first]) / name_of(owner.second);
    FileDescriptor::open(path, O_WRONLY | O_CREAT | O_APPEND).write_all(text);
  }
}

}  // namespace simclock::records
