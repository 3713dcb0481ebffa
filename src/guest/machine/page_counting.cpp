// AddressSpace's part that finds which pages have been touched.
//
// The host's page tables say which pages have been written to. That follows from the guest's execution alone, given
// that guests get no huge pages from the host, that reads are left out, and that a snapshot keeps the pages that are
// not in the record yet. Only writable regions can have such pages: a region is counted before it changes.

#include <sys/mman.h>
#include <sys/resource.h>

#include <utility>

#include "base/task.h"
#include "guest/machine/address_space.h"
#include "guest/machine/machine.h"
#include "guest/machine/memory/own_pages.h"

namespace simclock::machine {
namespace {

constexpr Range kEverywhere{0, kUserAddressLimit};
// A process with more may need all the mappings that the host allows.
constexpr size_t kMostRegionsBesideProbes = kMaxRegions / 4;

bool is_counted(const Region& region) { return !region.shared && (region.protection & PROT_WRITE) != 0; }

bool takes_probes(const Region& region) {
  return is_counted(region) && !region.ever_code && !region.omitted_on_fork && !region.wiped_on_fork;
}

int64_t faults_of_this_process() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_minflt + usage.ru_majflt;
}

}  // namespace

void AddressSpace::for_each_uncounted(Range range, int holder, const std::function<void(Range)>& visit) const {
  const Doing doing(Task::kPricing);
  // A child that has yet to run still has pages that its fork leaves out.
  if (host_->newly_forked) {
    return;
  }
  std::optional<OwnPages> pages;
  for (const Region& region : regions_.overlapping(range)) {
    for (Range rest = is_counted(region) ? region.range.within(range) : Range{}; !rest.empty();) {
      const Range part = touched.first_open_part(rest);
      if (!part.empty()) {
        (pages ? *pages : pages.emplace(holder)).for_each_unshared(part, visit, OwnPages::backing_of(region));
      }
      rest.start = part.end;
    }
  }
}

void AddressSpace::count_pages(Range range) {
  // Code that runs in place would be charged for the host's second fault.
  const bool gives_back = Machine::current().execution() != Execution::kInPlace;
  for_each_uncounted(range, has_turn() ? 0 : host_->pid, [&](Range run) {
    if (gives_back) {
      touched.for_each_gap_in(run, [this](Range fresh) { blank_pages_.note_new(fresh); });
    }
    touched.add(run);
  });
  if (blank_pages_.is_due() && has_turn()) {
    give_back_blank_pages();
  }
}

void AddressSpace::count_pages() {
  // No page can be new without a fault.
  const int64_t faults = has_turn() ? faults_of_this_process() : kUnknownFaults;
  if (faults == kUnknownFaults || std::exchange(faults_at_last_count_, faults) != faults) {
    count_pages(kEverywhere);
  }
}

void AddressSpace::populate(Range range) {
  for (const Region& region : regions_.overlapping(range)) {
    if (is_counted(region)) {
      touched.add(region.range.within(range));
    }
  }
}

void AddressSpace::release_pages(Range range) {
  count_pages(range);
  // The peak must take in what has been touched elsewhere meanwhile.
  if (touched.bytes_in(range) > kMiB + touched.bytes() / 16) {
    count_pages();
  }
  touched.remove(range);
  remove_probes(range);
}

bool AddressSpace::wants_probes() const {
  return (counts_copies || Machine::current().execution() == Execution::kPriced) &&
         regions_.size() < kMostRegionsBesideProbes;
}

void AddressSpace::probe_private_pages(Range range) {
  remove_probes(range);
  if (!wants_probes()) {
    return;
  }
  std::vector<Range> runs;
  for (const Region& region : regions_.overlapping(range)) {
    if (takes_probes(region)) {
      touched.append_shared_runs_in(region.range.within(range), runs);
    }
  }
  probes.add(runs);
  for (const Region& region : regions_.overlapping(range)) {
    probes.guard(region, region.range.within(range));
  }
  hosts_.note_more_mappings();
}

bool AddressSpace::meet_probe(const Region& region, uint64_t address) {
  const std::optional<Range> stretch = probes.on_store(region, address);
  if (stretch && counts_copies) {
    for (const Region& each : regions_.overlapping(*stretch)) {
      if (takes_probes(each)) {
        touched.unshare(each.range.within(*stretch));
      }
    }
  }
  return stretch.has_value();
}

void AddressSpace::remove_probes(Range range) {
  for (const Region& region : regions_.overlapping(range)) {
    probes.remove(region, region.range.within(range));
  }
}

void AddressSpace::note_more_regions() {
  store_watch_.make_way(regions_);
  if (regions_.size() >= kMostRegionsBesideProbes && probes.host_mappings() > 0) {
    remove_probes(kEverywhere);
  }
  hosts_.note_more_mappings();
}

}  // namespace simclock::machine
