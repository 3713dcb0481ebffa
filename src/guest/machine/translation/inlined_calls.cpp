// Translator's part that chooses which calls to inline. See journal/decisions/machine/inlining-calls.md.

#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "base/task.h"
#include "guest/machine/cpu/switch.h"
#include "guest/machine/memory/own_pages.h"
#include "guest/machine/translation/translator.h"

namespace simclock::machine::translation {
namespace {

using Kind = GuestInstruction::Kind;

// In instructions, whether they ever run or not.
constexpr int kLargestCallee = 600, kLargestInAllCopies = 2000;
constexpr size_t kMostBlocks = 400;
constexpr int kMostCopies = 64, kDeepest = 8;
constexpr size_t kMostFrames = 20'000;
constexpr uint8_t kMostGuessesAtACall = 1, kMostGuessesAtAJump = 3;

uint64_t key_of(Frame frame, uint16_t module, int64_t offset) {
  return mix64(uint64_t{frame} << 48 | uint64_t{module} << 32 | offset);
}

// As opposed to an instruction that the worker carries out, after which the thread would be in no frame.
bool is_dead_end(const GuestInstruction& instruction) {
  constexpr uint8_t kInt3 = 0xcc, kHlt = 0xf4;
  constexpr uint16_t kUd2 = 0x0b0f;
  return instruction.code[0] == kInt3 || instruction.code[0] == kHlt || load<uint16_t>(instruction.code.data()) == kUd2;
}

// Touching a page can cost its process time, so only one that it has written is read. Otherwise this gives 0.
uint64_t peek(uint64_t address) {
  uint64_t word = 0;
  if (address % sizeof word == 0) {
    OwnPages().for_each({page_floor(address), page_floor(address) + kPageSize},
                        [&](Range /*page*/) { simclock_copy(&word, host_pointer(address), sizeof word); });
  }
  return word;
}

// Nothing if it is too large, or if a thread could lose its frame there.
std::optional<int> size_of_function(const AddressSpace& space, SpaceCode& code, uint64_t entry) {
  boost::container::static_vector<uint64_t, kMostBlocks + 2> starts{entry};
  const auto reach = [&](uint64_t address) {
    if (std::ranges::find(starts, address) == starts.end()) {
      starts.push_back(address);
    }
  };
  BasicBlock block;
  int size = 0;
  for (size_t done = 0; done < starts.size(); ++done) {
    if (starts.size() > kMostBlocks || size > kLargestCallee || code.file_module_at(starts[done]) == nullptr ||
        !block.decode(space, starts[done])) {
      return std::nullopt;
    }
    size += static_cast<int>(block.instructions.size());
    switch (const GuestInstruction& last = block.instructions.back(); last.kind) {
      case Kind::kConditionalJump:
      case Kind::kCounterJump:
        reach(last.end());
        [[fallthrough]];
      case Kind::kJump:
        reach(last.target());
        break;
      case Kind::kIndirectJump:
        reach(last.is_rip_relative() && space.regions().find(last.target()) != nullptr ? peek(last.target()) : 0);
        break;
      case Kind::kServed:
      case Kind::kStoresX87Site:
      case Kind::kSyscall:
        if (!is_dead_end(last)) {
          return std::nullopt;
        }
        break;
      case Kind::kReturn:
      case Kind::kVdsoCall:
      case Kind::kVdsoClockRead:
        break;
      default:
        reach(last.end());
    }
  }
  return size;
}

}  // namespace

bool Translator::may_inline_in(const TranslatedBlock& block) const {
  return translations_.is_renewed() && block.mode == Mode::kLinked && !module_.is_changeable;
}

bool Translator::take_copy_of(uint64_t callee) {
  const Module* module = code_.file_module_at(callee);
  if (module == nullptr) {
    return false;
  }
  auto [copies, is_new] =
      translations_.copies_left.try_emplace(key_of(kNoFrame, module->number, module->offset_of(callee)));
  if (is_new) {
    const std::optional<int> size = size_of_function(space_, code_, callee);
    copies.value() = size ? std::min(kLargestInAllCopies / *size, kMostCopies) : 0;
  }
  return copies->second > 0 && copies.value()-- > 0;
}

Frame Translator::frame_for(const TranslatedBlock& block, const GuestInstruction& call) {
  if ((call.kind != Kind::kCall && call.kind != Kind::kIndirectCall) || !may_inline_in(block) ||
      !Translations::stop_counts().is_hot(module_.site(module_.offset_of(call.end())))) {
    return kNoFrame;
  }
  const auto offset = static_cast<int32_t>(call.address - base_);
  const uint64_t key = key_of(block.frame, module_.number, offset);
  if (const auto known = translations_.frames.find(key); known != translations_.frames.end()) {
    return known->second;
  }
  std::pmr::vector<InlinedCall>& calls = translations_.inlined_calls;
  int depth = 0;
  for (Frame outer = block.frame; outer != kNoFrame; outer = calls[outer].outer) {
    if (++depth == kDeepest || (calls[outer].module == module_.number && calls[outer].offset == offset)) {
      return kNoFrame;
    }
  }
  if (calls.size() >= kMostFrames ||
      (call.kind == Kind::kCall && !(is_near(module_.offset_of(call.target())) && take_copy_of(call.target())))) {
    return kNoFrame;
  }
  calls.push_back({offset, offset + call.size, module_.number, block.frame});
  return translations_.frames[key] = static_cast<Frame>(calls.size() - 1);
}

std::optional<Edge> Translator::edge_into(uint16_t module, const Edge& edge) {
  if (module == module_.number) {
    return edge;
  }
  add_open_end(departure_for(edge));
  translations_.departures[lane_.open_end.onward].module = module;
  return std::nullopt;
}

CodeAddress Translator::guess(uint32_t departure_number, uint64_t target) {
  const Doing doing(Task::kTranslating);
  Departure miss = translations_.departures[departure_number];
  if (!reopen(departure_number)) {
    Emitter::aim(miss.site, emitter_.here());
  }
  translations_.spare_departures.push_back(departure_number);
  const CodeAddress start = emitter_.here();
  emitter_.begin(miss.given);

  const bool is_call = miss.kind == Departure::Kind::kUnguessedCall;
  const InlinedCall site = translations_.inlined_calls[miss.frame];
  const Call call{.offset = site.offset, .return_offset = site.return_offset, .pending = miss.pending};
  const Module* module = code_.file_module_at(target);
  std::optional<Edge> onward;
  if (is_call ? miss.guesses < kMostGuessesAtACall && take_copy_of(target)
              : miss.guesses < kMostGuessesAtAJump && module != nullptr) {
    ++miss.guesses;
    emitter_.add_guess(module->number, module->offset_of(target), miss);
    if (is_call) {
      emitter_.add_inlined_call(call);
    }
    onward = edge_into(
        module->number,
        {.target = module->offset_of(target), .pending = miss.pending, .given = emitter_.given(), .frame = miss.frame});
  } else if (is_call) {
    emitter_.add_call_to_r10(call, Mode::kLinked);
    onward = {.target = call.return_offset, .frame = site.outer};
  } else {
    emitter_.add_stopping_lookup(Mode::kLinked);
  }
  if (onward) {
    follow(*onward);
  }
  return start;
}

}  // namespace simclock::machine::translation
