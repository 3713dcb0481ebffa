#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <utility>

#include "guest/kernel/files/disk/page_set.h"

namespace simclock::kernel {

// Who has yet to hear that a write has failed and left its pages clean. As on Linux, syncs tell each open file once,
// unless it was opened after the first was told. syncfs keeps an account of its own, for the whole disk.
class WriteFailures {
 public:
  // An open file's place in each account, as a value of `tellings`.
  struct Listener {
    uint64_t of_file, of_disk;
  };
  // What a sync answers for.
  struct Question {
    Pages file;  // All its pages.
    bool whole_disk = false;
    std::shared_ptr<Listener> listener;  // Without one, it hears only what nobody has.
  };

  void add(Pages run) {
    untold_.add(run);
    is_disk_untold_ = true;
  }
  [[nodiscard]] uint64_t tellings() const { return tellings_; }

  // Whether the sync must fail.
  bool tell(const Question& question) {
    Listener newcomer{tellings_, tellings_};
    Listener& listener = question.listener ? *question.listener : newcomer;
    if (question.whole_disk) {
      disk_told_ = std::exchange(is_disk_untold_, false) ? ++tellings_ : disk_told_;
      return disk_told_ > std::exchange(listener.of_disk, tellings_);
    }
    if (!untold_.first_in(question.file).empty()) {
      untold_.remove(question.file);
      files_told_[question.file.end] = ++tellings_;
    }
    const auto told = files_told_.find(question.file.end);
    return told != files_told_.end() && told->second > std::exchange(listener.of_file, tellings_);
  }

 private:
  PageSet untold_;
  bool is_disk_untold_ = false;
  uint64_t tellings_ = 0;
  // The number of the latest telling of something new. A file goes by the end of its pages.
  std::map<uint64_t, uint64_t> files_told_;
  uint64_t disk_told_ = 0;
};

}  // namespace simclock::kernel
