#pragma once

#include <cstdint>
#include <optional>

#include "guest/machine/translation/emitter.h"
#include "guest/machine/translation/space_code.h"

namespace simclock::machine::translation {

// Translates one module's blocks as a thread first comes to them, and links them. So they lie in the order in which
// they first ran, and code that never runs takes no room.
class Translator {
 public:
  Translator(Translations& translations, SpaceCode& code, const AddressSpace& space, Module& module, size_t lane);

  // Each gives the block with its code, or null if that cannot be fetched.
  TranslatedBlock* translate(int64_t offset, Mode mode, Frame frame);
  TranslatedBlock* add_landing(Lookup lookup, int64_t offset);
  // For a kEdge or a kCallee. An edge that leaves the module is linked too, but gives null.
  TranslatedBlock* link(uint32_t departure_number);
  // For a kUnguessedCall or a kUnguessedJump. Gives the code that now stands for it.
  CodeAddress guess(uint32_t departure_number, uint64_t target);
  // For the instruction that has faulted at `code`, on low memory. Translates its block again, and gives where that has
  // the instruction, or 0 if it cannot be redirected.
  CodeAddress redirect(int64_t offset, CodeAddress code);

 private:
  TranslatedBlock* describe(int64_t offset, Mode mode = Mode::kLinked, Given given = kNoneGiven, Frame frame = kNoFrame,
                            bool is_rest = false);
  [[nodiscard]] bool is_near(int64_t offset);
  // Null if that is in another module, or cannot be fetched.
  TranslatedBlock* describe_if_near(const Edge& edge);
  TranslatedBlock* link_edge(uint32_t departure_number, const Departure& departure);
  TranslatedBlock* link_callee(const Departure& departure);
  // Returns whether the departure was at the open end, which has then been taken back.
  bool reopen(uint32_t departure_number);

  void add_code(TranslatedBlock& block);
  // Adds the edge, then its block if that has no code, and so on for as long as the way on is certain.
  void follow(Edge edge);
  std::optional<Edge> add_block(TranslatedBlock& block);
  // Returns whether it has tested the budget, and left nothing pending.
  bool add_body(const TranslatedBlock& block, bool inlines_call);
  // Null if there is none that a test of the budget can come before.
  [[nodiscard]] const GuestInstruction* last_to_replace_flags() const;
  void add_conditional_ending(const TranslatedBlock& block, uint8_t condition, const Edge& taken, const Edge& onward);
  std::optional<Edge> add_ending(const TranslatedBlock& block, const GuestInstruction& last, bool has_tested,
                                 Frame callee);
  void add_call(const Call& call, Mode mode);
  void add_open_end(const Departure& onward, const Departure* taken = nullptr, uint8_t condition = 0);

  [[nodiscard]] bool may_inline_in(const TranslatedBlock& block) const;
  // kNoFrame unless it is a call that is to be inlined, or an indirect one that may be.
  Frame frame_for(const TranslatedBlock& block, const GuestInstruction& call);
  // Returns whether the function may be inlined once more.
  bool take_copy_of(uint64_t callee);
  // Another module's code is left to its own Translator, so an edge to that becomes an open end.
  std::optional<Edge> edge_into(uint16_t module, const Edge& edge);

  Translations& translations_;
  SpaceCode& code_;
  const AddressSpace& space_;
  Module& module_;
  uint64_t base_;
  Lane& lane_;
  Emitter emitter_;
  BasicBlock decoded_;
  const TranslatedBlock* decoded_block_ = nullptr;
};

}  // namespace simclock::machine::translation
