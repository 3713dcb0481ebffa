#include "guest/machine/telltales/generated_code.h"

#include <sys/mman.h>

#include <array>
#include <utility>

#include "guest/machine/machine.h"
#include "guest/machine/memory/host_memory.h"
#include "guest/machine/telltales/sites.h"
#include "guest/machine/telltales/telltale.h"
#include "guest/machine/user_memory.h"

namespace simclock::machine {
namespace {

// Each page that is opened may split one of the host's mappings.
constexpr uint64_t kPagesBetweenClosings = 4096;
constexpr uint64_t kFetchesOfATimedGuest = 16;
constexpr uint32_t kMostRewrites = 4;

// An opcode that starts at the very end could be made a telltale by a store to the next page.
bool is_clean(Range page) {
  std::array<uint8_t, kPageSize + kLongestInstruction> code{};
  return copy_from_user(std::span(code).first(kPageSize), page.start) && code[kPageSize - 1] != kOpcodeEscape &&
         code[kPageSize - 2] != kOpcodeEscape && !may_hold_telltale(code, kPageSize);
}

}  // namespace

bool GeneratedCodeWatch::covers(const Region& region) {
  const bool is_generated = region.shared || (region.is_anonymous() && region.kind != RegionKind::kStubs);
  return is_generated && (region.protection & PROT_EXEC) != 0;
}

bool GeneratedCodeWatch::has_ended() const { return fetches_ > kFetchesOfATimedGuest && Machine::current().is_timed(); }

void GeneratedCodeWatch::on_mapped(const Region& region) const {
  if (covers(region) && !has_ended()) {
    host_memory::protect(region.range, (region.protection & ~PROT_EXEC) | PROT_READ);
  }
}

bool GeneratedCodeWatch::on_fault(StoreWatch& stores, const RegionTable& regions, const Region& region,
                                  uint64_t address, bool is_fetch) {
  if (!covers(region) || (!is_fetch && (region.protection & PROT_WRITE) == 0)) {
    return false;
  }
  // Only the StoreWatch may open what it watches.
  if (StoreWatch::watches_stores(region)) {
    const bool counts = is_fetch && region.file->is_in_memory();
    fetches_ += counts ? 1 : 0;
    const bool may_run = counts && has_ended();
    if (may_run) {
      stores.let_run(regions, region, address);
    }
    return may_run;
  }
  fetches_ += is_fetch ? 1 : 0;
  if (has_ended()) {
    host_memory::protect(region.range, region.protection);
    return true;
  }
  const Range page{page_floor(address), page_floor(address) + kPageSize};
  if (!is_fetch) {
    rewrites_ = std::exchange(last_written_, page.start) == page.start ? rewrites_ + 1 : 0;
    on_mapped(region.over(page));
    return true;
  }
  // An instruction that stores to its own page would never have both.
  if (page.start == last_written_ && rewrites_ >= kMostRewrites) {
    rewrites_ = 0;
    return false;
  }
  // Shared memory can be written to through another mapping.
  if (region.shared || !is_clean(page)) {
    return false;
  }
  if (++pages_opened_ % kPagesBetweenClosings == 0) {
    on_mapped(region);
  }
  host_memory::protect(page, PROT_READ | PROT_EXEC);
  return true;
}

}  // namespace simclock::machine
