#pragma once

#include <cstdint>
#include <map>
#include <memory_resource>
#include <vector>

#include "guest/machine/address_space.h"
#include "guest/machine/translation/translations.h"

namespace simclock::machine::translation {

// Which modules one space's code belongs to, and the watch on the code that can change.
//
// A page that has translations is write-protected, in every mapping of it. A store to it, or a change of its mapping,
// makes it *suspect*, and shuts the space's changeable modules. When the thread next wants one of them, the suspect
// pages are compared with what was translated. Where that cannot work, or happens too often, each block checks itself
// instead.
class SpaceCode {
 public:
  // Makes it the space whose modules translated code finds.
  static SpaceCode& enter(Translations& translations, const AddressSpace& space) {
    return translations.running_space == &space ? *translations.running_code : switch_to(translations, space);
  }

  // These need no turn, and cost little for a space that has no translations.
  // The mapping or protection of the range is changing.
  static void forget(const AddressSpace& space, Range range);
  // The space is ending, or is moving to another host process.
  static void forget(const AddressSpace& space);
  // For a store that faulted. Returns whether the watch may have been the cause, so that it should be tried again.
  static bool on_store_fault(const AddressSpace& space, const Region& region, uint64_t address);
  // How many more mappings the host may have for the watch.
  static size_t host_mappings(const AddressSpace& space);

  SpaceCode(Translations& translations, const AddressSpace& space);

  // Tells translated code where the running space's low memory is.
  void show_displacement() const {
    if (is_displaced_ && Translations::lookups().addends[0] != low_memory.displacement()) {
      Translations::writable_lookups().addends[0] = low_memory.displacement();
    }
  }
  // Null if the address cannot be run.
  Module* module_at(uint64_t address);
  // Null unless it lies in a module that cannot change.
  Module* file_module_at(uint64_t address);
  // For a new block of a changeable module.
  void watch(TranslatedBlock& block, Range code);
  // For a store that changeable code itself is making, so that there will be no chance to compare.
  void retire_suspects();

 private:
  struct Attachment {
    uint64_t base = 0;
    uint32_t size = 0;
    uint16_t module = 0;
    bool is_changeable = false;
  };

  struct Page {
    enum class State : uint8_t { kUnwatched, kSteady, kProtected, kSuspect, kSelfChecking };

    std::pmr::vector<TranslatedBlock*> blocks;
    uint64_t hash = 0;
    Work last_store = 0;
    uint32_t quick_stores = 0;
    State state = State::kUnwatched;
    bool ends_blocks_at_stores = false;
  };

  static SpaceCode& switch_to(Translations& translations, const AddressSpace& space);
  static SpaceCode* find(const AddressSpace& space);

  void show(bool present) const;
  void show(const Attachment& attachment, bool present) const;
  Module& attach(uint64_t base, Module& module);
  Module* attach_file(const Region& region);
  Module& window_at(uint64_t address);

  [[nodiscard]] bool is_protected(uint64_t address) const;
  [[nodiscard]] size_t most_protected_runs() const;
  void begin_watch(uint64_t address, Page& page);
  // Returns whether every store to the page will now fault.
  [[nodiscard]] bool protect(const Region& region, Range page) const;
  void set_state(uint64_t address, Page& page, Page::State state);
  void suspect(uint64_t address, Page& page);
  void settle_suspects();
  void retire_changed_blocks(uint64_t address, Page& page);
  void retire_all(Page& page);

  std::pmr::vector<Attachment> attachments_;
  std::pmr::vector<uint64_t> suspects_;
  uint32_t seed_ = 0;
  bool is_displaced_;
  Translations& translations_;
  const AddressSpace& space_;
  std::pmr::map<uint64_t, Page> pages_;
  size_t protected_runs_ = 0;
};

}  // namespace simclock::machine::translation
