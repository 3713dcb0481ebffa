#include "guest/vm/translation/page_blocks.h"

#include <algorithm>
#include <deque>
#include <optional>

#include "guest/machine/pricing/block_price.h"

namespace simclock::vm {
namespace {

using machine::translation::GuestInstruction;
using Kind = GuestInstruction::Kind;

ByteView instruction_at(ByteView code, uint64_t offset) {
  return code.subspan(offset, std::min<size_t>(code.size() - offset, SIMCLOCK_LONGEST_INSTRUCTION));
}

// Nothing if its first instruction may reach into the next page.
std::optional<PageBlock> block_within(const simclock_code_page& page, uint64_t offset) {
  const ByteView code(page.bytes, SIMCLOCK_PAGE_BYTES);
  PageBlock block{.checks_itself = page.frame != 0};
  GuestInstruction next;
  while (offset < code.size() && block.instructions.size() < machine::BlockPrice::kLongest &&
         next.decode(instruction_at(code, offset), offset)) {
    block.instructions.push_back(next);
    block.end = offset = next.end();
    if (next.ends_block() || has_breakpoint(page, offset) || (block.checks_itself && next.operation.stores)) {
      break;
    }
  }
  if (block.instructions.empty()) {
    block.end = offset + SIMCLOCK_LONGEST_INSTRUCTION;
  }
  return block.end <= code.size() ? std::optional(block) : std::nullopt;
}

// One page can have different neighbours, so this always checks itself.
std::optional<PageBlock> block_across_edge(const simclock_code_page& page) {
  if (page.size == SIMCLOCK_PAGE_BYTES) {
    return std::nullopt;
  }
  PageBlock block{.checks_itself = true, .end = page.entry + uint64_t{SIMCLOCK_LONGEST_INSTRUCTION}};
  if (GuestInstruction only; only.decode(instruction_at(page.bytes, page.entry), page.entry)) {
    block.instructions = {only};
    block.end = only.end();
  }
  return block;
}

void add_successors(const PageBlock& block, std::deque<uint64_t>& offsets) {
  if (block.instructions.empty()) {
    return;
  }
  const GuestInstruction& last = block.instructions.back();
  if (last.kind != Kind::kJump && last.kind != Kind::kIndirectJump && last.kind != Kind::kReturn) {
    offsets.push_back(last.end());
  }
  if (last.kind == Kind::kJump || last.kind == Kind::kConditionalJump || last.kind == Kind::kCounterJump ||
      last.kind == Kind::kCall) {
    offsets.push_back(last.target());
  }
}

}  // namespace

bool has_breakpoint(const simclock_code_page& page, uint64_t offset) {
  return std::ranges::count(page.breakpoints, offset + 1) > 0;
}

PageBlocks find_blocks(const simclock_code_page& page, const std::function<bool(uint64_t)>& is_translated) {
  std::optional<PageBlock> first = block_within(page, page.entry);
  if (!first) {
    first = block_across_edge(page);
  }
  if (!first) {
    return {};
  }
  std::deque<uint64_t> offsets;
  add_successors(*first, offsets);
  PageBlocks blocks{{page.entry, std::move(*first)}};
  const size_t most = page.is_observed != 0 ? kMostObservedBlocksAtOnce : kMostBlocksAtOnce;
  for (; !offsets.empty() && blocks.size() < most; offsets.pop_front()) {
    const uint64_t offset = offsets.front();
    if (offset >= SIMCLOCK_PAGE_BYTES || blocks.contains(offset) || is_translated(offset)) {
      continue;
    }
    if (std::optional<PageBlock> block = block_within(page, offset)) {
      add_successors(*block, offsets);
      blocks.emplace(offset, std::move(*block));
    }
  }
  return blocks;
}

}  // namespace simclock::vm
