#pragma once

#include <elfutils/libdw.h>

#include <filesystem>
#include <map>
#include <memory>
#include <string>
#include <unordered_map>
#include <vector>

#include "guest/stack_samples.h"
#include "profile/go_functions.h"

namespace simclock::profile {

// Things that each cover a range of addresses.
template <class T>
class AddressMap {
 public:
  void add(uint64_t start, uint64_t end, T item) { items_.insert_or_assign(start, std::pair(end, std::move(item))); }
  [[nodiscard]] const T* find(uint64_t address) const {
    const auto next = items_.upper_bound(address);
    return next != items_.begin() && address < std::prev(next)->second.first ? &std::prev(next)->second.second
                                                                             : nullptr;
  }

 private:
  std::map<uint64_t, std::pair<uint64_t, T>> items_;
};

// How to get from a frame to its caller's, in DWARF's expressions.
struct UnwindRule {
  using Expression = std::vector<Dwarf_Op>;

  Expression frame_address;                                      // Empty if there is no caller.
  std::array<Expression, guest::samples::kRegisterCount> saved;  // Empty for a register that is unchanged.
  bool is_of_signal = false;                                     // So the caller was interrupted, and made no call.

  // For a return address that lies at this distance from a register.
  static UnwindRule plain(guest::samples::Register base, uint64_t distance);
};

// What is known of one instruction.
struct Place {
  std::string frames;  // Its function, and then those that were inlined there, with `;` between.
  UnwindRule rule = UnwindRule::plain(guest::samples::kRbp, sizeof(uint64_t));
};

// As a frame of a folded stack: with no parameters, and nothing that would end the frame or the line.
std::string frame_name(const std::string& symbol);

// A program or library. One that cannot be read has no names.
class CodeFile {
 public:
  CodeFile(const std::filesystem::path& copy, std::string name);

  // `offset` is in the file.
  const Place& place_at(uint64_t offset);

 private:
  void open(const std::filesystem::path& path);
  void read_sections(Elf* elf);
  void read_symbols(Elf* elf, Elf_Scn* section, size_t names);
  void index_functions(Dwarf_Die scope);
  [[nodiscard]] uint64_t address_of(uint64_t offset) const;
  [[nodiscard]] std::optional<UnwindRule> rule_at(uint64_t address) const;
  std::string inlined_at(uint64_t address);

  std::string name_;
  std::vector<std::shared_ptr<Elf>> elves_;  // It, and any separate debugging file.
  std::vector<std::shared_ptr<Dwarf>> dwarves_;
  std::vector<std::shared_ptr<Dwarf_CFI>> unwind_tables_;
  std::optional<GoFunctions> go_;
  AddressMap<const char*> symbols_;
  AddressMap<Dwarf_Die> units_;
  std::map<Dwarf_Off, bool> is_indexed_;  // By unit.
  AddressMap<Dwarf_Die> functions_;
  std::unordered_map<uint64_t, Place> places_;
};

}  // namespace simclock::profile
