#include "guest/machine/translation/space_code.h"

#include <sys/mman.h>

#include <algorithm>

#include "base/hash.h"
#include "guest/machine/machine.h"
#include "guest/machine/memory/host_memory.h"
#include "guest/machine/translation/emitter.h"
#include "guest/machine/translation/file_identity.h"
#include "guest/machine/user_memory.h"

namespace simclock::machine::translation {
namespace {

constexpr uint64_t kWindowBytes = BlockIndex::kMostBytes;
// A page that is stored to this often in a row holds data too. A store costs about as much as 20,000 cycles.
constexpr uint32_t kMostQuickStores = 48;
constexpr Work kQuickStore = 40'000 * kWorkPerCycle;

uint64_t key_of(const AddressSpace& space) { return mix64(reinterpret_cast<uint64_t>(&space)); }

uint64_t hash_of(Range range) { return hash64({range.data(), range.size()}); }

bool is_runnable(const Region* region) { return region != nullptr && (region->protection & PROT_EXEC) != 0; }

bool takes_stores_from_elsewhere(const Region& region) {
  return region.shared || (region.file && region.file->is_mapped_for_writing());
}

bool withhold_stores(const Region& region, Range page) {
  return mprotect(page.data(), page.size(), (region.protection & ~PROT_WRITE) | PROT_READ) == 0;
}

bool holds_only_file(const Region& region) {
  return (region.kind == RegionKind::kVdso || region.file) && !takes_stores_from_elsewhere(region) &&
         !region.ever_writable && region.range.size() <= kWindowBytes;
}

}  // namespace

SpaceCode::SpaceCode(Translations& translations, const AddressSpace& space)
    : attachments_(&translations.pool),
      suspects_(&translations.pool),
      is_displaced_(Machine::current().displaces()),
      translations_(translations),
      space_(space),
      pages_(&translations.pool) {}

SpaceCode& SpaceCode::switch_to(Translations& translations, const AddressSpace& space) {
  SpaceCode*& code = translations.spaces[key_of(space)];
  if (code == nullptr) {
    code = translations.make<SpaceCode>(translations, space);
  }
  if (translations.running_code != nullptr) {
    translations.running_code->show(false);
  }
  translations.running_space = &space;
  translations.running_code = code;
  code->show(true);
  return *code;
}

SpaceCode* SpaceCode::find(const AddressSpace& space) {
  const Translations* translations = Translations::existing();
  if (translations == nullptr) {
    return nullptr;
  }
  const auto found = translations->spaces.find(key_of(space));
  return found != translations->spaces.end() ? found->second : nullptr;
}

void SpaceCode::show(bool present) const {
  for (const Attachment& attachment : attachments_) {
    show(attachment, present);
  }
}

void SpaceCode::show(const Attachment& attachment, bool present) const {
  if (translations_.running_code == this) {
    const bool open = present && (!attachment.is_changeable || suspects_.empty());
    Translations::tables().bases[attachment.module] = {
        attachment.base, open ? -(attachment.base + Tables::Base::kBias) : Tables::kAbsent};
    Translations::tables().seed = seed_;
  }
}

void SpaceCode::forget(const AddressSpace& space, Range range) {
  SpaceCode* code = range.empty() ? nullptr : find(space);
  if (code == nullptr) {
    return;
  }
  std::erase_if(code->attachments_, [&](const Attachment& attachment) {
    const Range mapped{attachment.base, attachment.base + attachment.size + kLongestInstruction};
    const bool goes = !attachment.is_changeable && !mapped.within(range).empty();
    if (goes) {
      code->show(attachment, false);
    }
    return goes;
  });
  for (auto page = code->pages_.lower_bound(page_floor(range.start));
       page != code->pages_.end() && page->first < range.end; ++page) {
    code->suspect(page->first, page->second);
  }
}

void SpaceCode::forget(const AddressSpace& space) {
  SpaceCode* code = find(space);
  if (code == nullptr) {
    return;
  }
  Translations& translations = code->translations_;
  code->show(false);
  if (translations.running_code == code) {
    translations.running_code = nullptr;
    translations.running_space = nullptr;
  }
  translations.spaces.erase(key_of(space));
  std::pmr::polymorphic_allocator<>(&translations.pool).delete_object(code);
}

// The protection may be a fork's inheritance, or older than the translations, so it is lifted even with no record.
bool SpaceCode::on_store_fault(const AddressSpace& space, const Region& region, uint64_t address) {
  const bool may_be_watched = region.shared ? region.file->is_in_memory() : (region.protection & PROT_EXEC) != 0;
  if (!may_be_watched || (region.protection & PROT_WRITE) == 0) {
    return false;
  }
  // Each page that is opened by itself may split one of the host's mappings.
  const SpaceCode* code = find(space);
  const bool is_fragmented = code == nullptr || code->protected_runs_ > 2 * code->most_protected_runs();
  const Range opened = is_fragmented ? region.range : Range{page_floor(address), page_floor(address) + kPageSize};
  host_memory::protect(opened, region.protection);
  space.probes.guard(region, opened);
  space.expect_stores(region, opened);
  forget(space, opened);
  return true;
}

size_t SpaceCode::host_mappings(const AddressSpace& space) {
  const SpaceCode* code = find(space);
  return code != nullptr ? 2 * code->protected_runs_ : 0;
}

Module* SpaceCode::file_module_at(uint64_t address) {
  for (const Attachment& attachment : attachments_) {
    if (!attachment.is_changeable && address - attachment.base < attachment.size) {
      return translations_.modules[attachment.module];
    }
  }
  const Region* region = space_.regions().find(address);
  // An instruction that starts at the very end of a mapping may go on in the next.
  return is_runnable(region) && holds_only_file(*region) && address + kLongestInstruction < region->range.end
             ? attach_file(*region)
             : nullptr;
}

Module* SpaceCode::module_at(uint64_t address) {
  const Region* region = space_.regions().find(address);
  if (!is_runnable(region)) {
    return nullptr;
  }
  if (Module* module = holds_only_file(*region) ? file_module_at(address) : nullptr) {
    return module;
  }
  settle_suspects();
  return &window_at(address);
}

Module& SpaceCode::attach(uint64_t base, Module& module) {
  show(attachments_.emplace_back(Attachment{base, module.size, module.number, module.is_changeable}), true);
  return module;
}

Module* SpaceCode::attach_file(const Region& region) {
  const std::optional<uint64_t> identity = region.file ? identity_of_contents(region) : 0;
  if (!identity) {
    return nullptr;
  }
  if (region.file) {
    region.file->mark_as_translated();
  }
  // Translations can reach low memory directly, which is worth having a module for each address there.
  const auto fixed_base = kLowMemory.contains(region.range.start) ? std::optional(region.range.start) : std::nullopt;
  // A module has one base, so a second mapping of the same bytes gets another module.
  for (uint64_t key = mix64(*identity ^ fixed_base.value_or(0) ^ (is_displaced_ ? 1 : 0));; key = mix64(key + 1)) {
    Module*& module = translations_.file_modules[key];
    if (module == nullptr) {
      module = &translations_.add_module();
      module->size = region.range.size() - kLongestInstruction;
      module->fixed_base = fixed_base;
      module->is_displaced = is_displaced_;
    }
    if (std::ranges::count(attachments_, module->number, &Attachment::module) == 0) {
      return &attach(region.range.start, *module);
    }
  }
}

Module& SpaceCode::window_at(uint64_t address) {
  const uint64_t base = address / kWindowBytes * kWindowBytes;
  for (const Attachment& attachment : attachments_) {
    if (attachment.is_changeable && attachment.base == base) {
      return *translations_.modules[attachment.module];
    }
  }
  Module& module = translations_.add_module();
  module.is_changeable = true;
  module.is_displaced = is_displaced_;
  module.size = kWindowBytes;
  module.fixed_base = base;
  return attach(base, module);
}

void SpaceCode::watch(TranslatedBlock& block, Range code) {
  block.hash = hash_of(code);
  for (uint64_t address = page_floor(code.start); address < code.end; address += kPageSize) {
    Page& page =
        pages_.try_emplace(address, Page{std::pmr::vector<TranslatedBlock*>(&translations_.pool)}).first->second;
    if (page.state == Page::State::kUnwatched) {
      begin_watch(address, page);
    }
    if (page.blocks.size() == page.blocks.capacity()) {
      std::erase_if(page.blocks, [](const TranslatedBlock* old) { return old->retired; });
    }
    page.blocks.push_back(&block);
    block.checks_itself |= page.state == Page::State::kSelfChecking;
  }
  // Copies of a program generate code at like addresses, and would evict each other's landings.
  if (seed_ == 0 && !holds_only_file(*space_.regions().find(code.start))) {
    Translations::tables().seed = seed_ = key_of(space_) | 1;
  }
}

bool SpaceCode::is_protected(uint64_t address) const {
  const auto found = pages_.find(address);
  return found != pages_.end() && found->second.state == Page::State::kProtected;
}

// Each takes two of the host's mappings, and as many again in a second mapping of the code.
size_t SpaceCode::most_protected_runs() const {
  constexpr size_t kAlways = 64, kShareOfTheRoom = 32;
  return kAlways + (kMaxRegions - std::min(space_.regions().size(), kMaxRegions)) / kShareOfTheRoom;
}

void SpaceCode::begin_watch(uint64_t address, Page& page) {
  const Region& region = *space_.regions().find(address);
  const Range range{address, address + kPageSize};
  if (region.file) {
    region.file->mark_as_translated();
  }
  const bool is_steady = !takes_stores_from_elsewhere(region) && (region.protection & PROT_WRITE) == 0;
  page.hash = hash_of(range);
  page.ends_blocks_at_stores = ends_blocks_at_stores(region);
  if (is_steady) {
    set_state(address, page, Page::State::kSteady);
  } else {
    const bool has_room = protected_runs_ < most_protected_runs() || is_protected(address - kPageSize) ||
                          is_protected(address + kPageSize);
    const bool faults = has_room && page.quick_stores < kMostQuickStores && protect(region, range);
    set_state(address, page, faults ? Page::State::kProtected : Page::State::kSelfChecking);
  }
}

// A compiler may write its code through one mapping, and run it through another.
bool SpaceCode::protect(const Region& region, Range page) const {
  if (!region.shared) {
    return !takes_stores_from_elsewhere(region) && withhold_stores(region, page);
  }
  if (!region.file->is_in_memory()) {
    return false;
  }
  for (const AddressSpace* space : space_.spaces_of_guest()) {
    for (const Region& other : space->regions().all()) {
      const Range alias = other.stores_to_file() ? other.addresses_of(region.offsets_of(page)) : Range{};
      if (alias.empty() || other.file->inode_number() != region.file->inode_number()) {
        continue;
      }
      // A page that is closed even to loads must stay so.
      if (space != &space_ ||
          (!StoreWatch::awaits_page(other, alias.start, PageAccess::kLoad) && !withhold_stores(other, alias))) {
        return false;
      }
    }
  }
  return true;
}

void SpaceCode::set_state(uint64_t address, Page& page, Page::State state) {
  const int change = (state == Page::State::kProtected ? 1 : 0) - (page.state == Page::State::kProtected ? 1 : 0);
  if (change != 0) {
    protected_runs_ +=
        change * (1 - (is_protected(address - kPageSize) ? 1 : 0) - (is_protected(address + kPageSize) ? 1 : 0));
  }
  page.state = state;
}

void SpaceCode::suspect(uint64_t address, Page& page) {
  if (page.state == Page::State::kSelfChecking) {
    retire_all(page);
    page.state = Page::State::kUnwatched;
  } else if (page.state == Page::State::kSteady || page.state == Page::State::kProtected) {
    if (page.state == Page::State::kProtected) {
      const Work now = translations_.work_done + meter.used();
      page.quick_stores = now - std::exchange(page.last_store, now) < kQuickStore ? page.quick_stores + 1 : 0;
    }
    set_state(address, page, Page::State::kSuspect);
    suspects_.push_back(address);
    if (suspects_.size() == 1) {
      show(true);
    }
  }
}

void SpaceCode::settle_suspects() {
  if (suspects_.empty()) {
    return;
  }
  for (const uint64_t address : suspects_) {
    retire_changed_blocks(address, pages_.at(address));
  }
  suspects_.clear();
  show(true);
}

void SpaceCode::retire_changed_blocks(uint64_t address, Page& page) {
  const uint64_t old_hash = page.hash;
  const bool ended_blocks = page.ends_blocks_at_stores;
  page.state = Page::State::kUnwatched;
  if (is_runnable(space_.regions().find(address)) && UserBytes{address}.read()) {
    begin_watch(address, page);
  }
  if (page.state == Page::State::kUnwatched || page.state == Page::State::kSelfChecking ||
      page.ends_blocks_at_stores != ended_blocks) {
    retire_all(page);
  } else if (page.hash != old_hash) {
    std::erase_if(page.blocks, [&](TranslatedBlock* block) {
      const uint64_t start = *translations_.modules[block->module]->fixed_base + block->offset;
      const Range code{start, start + block->size};
      if (!Range{address, address + kPageSize}.contains(start, code.size()) || hash_of(code) != block->hash) {
        Emitter(translations_).retire(*block);
      }
      return block->retired;
    });
  }
}

void SpaceCode::retire_suspects() {
  for (const uint64_t address : suspects_) {
    Page& page = pages_.at(address);
    retire_all(page);
    page.state = Page::State::kUnwatched;
  }
  suspects_.clear();
  show(true);
}

void SpaceCode::retire_all(Page& page) {
  for (TranslatedBlock* block : page.blocks) {
    Emitter(translations_).retire(*block);
  }
  page.blocks.clear();
}

}  // namespace simclock::machine::translation
