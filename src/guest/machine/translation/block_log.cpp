#include "guest/machine/translation/block_log.h"

#include <algorithm>
#include <utility>

#include "base/hash.h"
#include "base/task.h"

namespace simclock::machine::translation {
namespace {

uint8_t number_of(uint64_t Registers::*word) {
  for (uint8_t number = 0; word != nullptr && number <= ZYDIS_REGISTER_R15 - ZYDIS_REGISTER_RAX; ++number) {
    if (word_of(static_cast<ZydisRegister>(ZYDIS_REGISTER_RAX + number)) == word) {
      return number;
    }
  }
  return kNoRegister;
}

// Decoding it with a distance of 0 and of 1 shows which access has that as its displacement, and in what unit.
LoggedForm form_of(const GuestInstruction& instruction) {
  std::array<uint8_t, kLongestInstruction + 1> code{};
  std::copy_n(instruction.code.begin(), instruction.head_size, code.begin());
  LoggedForm form{.sighting = sighting_of(instruction, Decoded::from(code))};
  code[instruction.head_size] = 1;
  const SeenInstruction moved = sighting_of(instruction, Decoded::from(code));
  for (size_t each = 0; each < std::min(moved.accesses.size(), form.sighting.accesses.size()); ++each) {
    const MemoryPlace& place = form.sighting.accesses[each].place;
    form.places[each] = {number_of(place.base), number_of(place.index),
                         static_cast<uint8_t>(moved.accesses[each].place.displacement - place.displacement)};
  }
  return form;
}

const LoggedForm* find_form(Translations& translations, const GuestInstruction& instruction) {
  const LoggedForm*& form =
      translations.logged_forms[hash64(instruction.bytes().first(instruction.head_size)) + instruction.size];
  if (form == nullptr) {
    form = translations.make<LoggedForm>(form_of(instruction));
  }
  return form;
}

}  // namespace

BlockLog::Entry BlockLog::describe(Translations& translations, const BasicBlock& block) {
  const size_t first = translations.logged.size();
  size_t words = kWordsOfAnEntry;
  for (const GuestInstruction& instruction : block.instructions) {
    const LoggedForm* form = find_form(translations, instruction);
    translations.logged.push_back({form, instruction.distance});
    for (const LoggedForm::Place& place : form->places) {
      words += (place.base != kNoRegister ? 1 : 0) + (place.index != kNoRegister ? 1 : 0);
    }
  }
  // With a word at least for each instruction, one limit serves for both.
  return {.bytes = static_cast<uint16_t>(std::max(words, block.instructions.size()) * sizeof(uint64_t)),
          .instructions = static_cast<uint16_t>(block.instructions.size()),
          .first = static_cast<uint32_t>(first)};
}

void BlockLog::begin(uint64_t address, uint32_t instructions) {
  latest = new (words_.data()) Entry{.address = address};
  negated_limit = -reinterpret_cast<uint64_t>(&words_[std::min<size_t>(instructions, kMostWords)]);
}

void BlockLog::show(const Translations& translations, const Registers& registers, AddressObserver& observer,
                    uint64_t last) {
  const Doing doing(Task::kPricing);
  const auto* const end = reinterpret_cast<const uint64_t*>(std::exchange(latest, nullptr));
  uint64_t* start = words_.data();
  while (start <= end) {
    const auto entry = load<Entry>(reinterpret_cast<const uint8_t*>(start));
    if (entry.bytes == 0) {
      break;
    }
    std::array<AddressObserver::Step, BasicBlock::kLongest> steps;
    const uint64_t* value = start + kWordsOfAnEntry;
    uint64_t address = entry.address;
    size_t count = 0;
    for (const auto& [form, distance] : std::span(translations.logged).subspan(entry.first, entry.instructions)) {
      AddressObserver::Step& step = steps[count++];
      step.sighting = &form->sighting;
      step.address = address;
      for (size_t each = 0; each < form->sighting.accesses.size(); ++each) {
        const MemoryPlace& place = form->sighting.accesses[each].place;
        const auto [base, index, unit] = form->places[each];
        uint64_t sum = place.displacement + int64_t{distance} * unit;
        sum += base != kNoRegister ? *value++ : place.base == &Registers::rip ? address : 0;
        sum += index != kNoRegister ? *value++ * place.scale : 0;
        step.accessed[each] = sum + (place.segment != nullptr ? registers.*place.segment : 0);
      }
      if (start == end && address == last) {
        break;
      }
      address += form->sighting.size;
    }
    observer.see_steps({steps.data(), count});
    start += entry.bytes / sizeof(uint64_t);
  }
  // The worker's data may hold none of a guest's addresses.
  std::fill(words_.data(), start + kWordsOfAnEntry, 0);
}

}  // namespace simclock::machine::translation
