#include "guest/kernel/files/tree/lent_bytes.h"

#include <algorithm>

#include "guest/kernel/files/tree/open_regular_file.h"
#include "guest/kernel/files/tree/regular_file.h"

namespace simclock::kernel {

void Loan::read(uint64_t offset, MutableByteView into) const {
  while (!into.empty()) {
    const size_t within = offset % Pages::kBytesEach;
    const MutableByteView part = into.first(std::min(into.size(), Pages::kBytesEach - within));
    if (const auto kept = kept_.find(offset / Pages::kBytesEach); kept != kept_.end()) {
      copy_bytes(ByteView(kept->second).subspan(within, part.size()), part.data());
    } else {
      std::ranges::fill(part, 0);
      if (offset < file_.size()) {
        file_.read(offset, part.first(std::min(part.size(), file_.size() - offset)));
      }
    }
    offset += part.size();
    into = into.subspan(part.size());
  }
}

void Loan::keep(Pages pages) {
  for (pages = pages.within(pages_); !pages.empty(); ++pages.first) {
    Bytes bytes(Pages::kBytesEach);
    read(pages.first * Pages::kBytesEach, bytes);
    kept_.try_emplace(pages.first, std::move(bytes));
  }
}

void Loans::end_all() {
  for (Loan& loan : stale_) {
    loan.keep(loan.pages_);
  }
  stale_.clear();
  fresh_.clear();
}

std::shared_ptr<Loan> Loans::add(const Contents& file, Pages pages) {
  auto loan = std::make_shared<Loan>(file, pages);
  fresh_.push_back(*loan);
  return loan;
}

void Loans::note_change() {
  for (Loan& loan : fresh_) {
    loan.is_stale_ = true;
  }
  stale_.splice(stale_.end(), fresh_);
}

void Loans::end(Pages pages) {
  note_change();
  for (Loan& loan : stale_) {
    loan.keep(pages);
  }
}

void LentBytes::borrow(uint64_t place, File& source, uint64_t offset, size_t size) {
  auto* open = dynamic_cast<OpenRegularFile*>(&source);
  if (open == nullptr || (source.status_flags & O_DIRECT) != 0 || size == 0) {
    return;
  }
  RegularFile& file = open->file();
  parts_[place + size] = {file.loans().add(file.contents(), Pages::touched_by(offset, size)), offset, size};
  if (file.is_mapped_for_writing()) {
    file.loans().note_change();
  }
}

// Each part is cut to fit, and comes with its distance from `place`.
template <class Visit>
void LentBytes::for_each_in(uint64_t place, size_t size, Visit visit) const {
  for (auto each = parts_.upper_bound(place); each != parts_.end(); ++each) {
    const auto& [end, part] = *each;
    const uint64_t start = end - part.size, first = std::max(start, place);
    if (first >= place + size) {
      return;
    }
    visit(first - place, Part{part.loan, part.offset + first - start, std::min(end, place + size) - first});
  }
}

void LentBytes::pass_on(uint64_t place, const LentBytes& other, uint64_t from, size_t size) {
  other.for_each_in(from, size,
                    [&](uint64_t distance, const Part& part) { parts_[place + distance + part.size] = part; });
}

void LentBytes::forget_before(uint64_t place) { parts_.erase(parts_.begin(), parts_.upper_bound(place)); }

ByteView LentBytes::refresh(uint64_t place, ByteView copy, Bytes& room) const {
  room.clear();
  for_each_in(place, copy.size(), [&](uint64_t distance, const Part& part) {
    if (part.loan->is_stale()) {
      append(room, copy.subspan(room.size()));
      part.loan->read(part.offset, MutableByteView(room).subspan(distance, part.size));
    }
  });
  return room.empty() ? copy : room;
}

}  // namespace simclock::kernel
