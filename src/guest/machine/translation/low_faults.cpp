// What becomes of an instruction that faults because low memory is displaced.

#include <algorithm>
#include <utility>

#include "guest/machine/machine.h"
#include "guest/machine/translation/metered_run.h"
#include "guest/machine/translation/translator.h"

namespace simclock::machine::translation {
namespace {

// Null if it has been retired.
TranslatedBlock* block_holding(const Module& module, int64_t offset, CodeAddress code) {
  const int64_t earliest = std::max<int64_t>(offset - int64_t{BasicBlock::kLongest * kLongestInstruction}, 0);
  for (int64_t start = offset; start >= earliest; --start) {
    for (TranslatedBlock* block = module.blocks.near(start); block != nullptr; block = block->next_near) {
      if (code - block->code < block->code_size) {
        return block;
      }
    }
  }
  return nullptr;
}

}  // namespace

CodeAddress Translator::redirect(int64_t offset, CodeAddress code) {
  const uint64_t site = module_.site(offset);
  TranslatedBlock* block = block_holding(module_, offset, code);
  if (block == nullptr || !module_.is_displaced || block->cannot_be_redirected) {
    return 0;
  }
  Translations::low_sites().add(site);
  const auto first_new = std::ssize(lane_.origins);
  const CodeAddress old_code = block->code;
  add_code(*block);
  const auto origin =
      std::find_if(lane_.origins.begin() + first_new, lane_.origins.end(),
                   [&](const FaultOrigin& each) { return each.is_redirected && each.offset == offset; });
  if (origin == lane_.origins.end()) {
    block->cannot_be_redirected = true;
    return 0;
  }
  Emitter::forward(old_code, block->code);
  return origin->code;
}

MeteredRun::Next MeteredRun::on_displaced_access(FaultOrigin origin, CodeAddress code) {
  const bool is_on_low_stack = kDisplaced.contains(registers_.rsp);
  // Translations can be dropped only between blocks.
  if (!origin.is_redirected && origin.spare == kNoRegister && !is_on_low_stack && !translations_->is_nearly_full()) {
    Translator translator(*translations_, *translations_->running_code, space_, *translations_->modules[origin.module],
                          Lane::holding(code));
    if (const CodeAddress redirected = translator.redirect(origin.offset_of(code), code)) {
      return redirected;
    }
  }
  Machine::current().put_low_memory_in_place();
  translations_->running_code->show_displacement();
  if (!origin.is_redirected) {
    return code;
  }
  // It has added a displacement that no longer holds.
  restore_borrowed_registers(origin);
  return origin.code;
}

}  // namespace simclock::machine::translation
