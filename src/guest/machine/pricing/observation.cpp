#include "guest/machine/pricing/observation.h"

#include <algorithm>
#include <array>
#include <utility>

namespace simclock::machine {
namespace {

// The first of them only show the models what the program has at hand.
constexpr int32_t kInstructionsInASample = 1536;
constexpr int32_t kWarmingInstructions = 512;
// Each is about 40 times its real time. A line of code has to be fetched in its logged form, and often translated.
constexpr Work kCostOfAnInstruction = kWorkOfAMillisecond / kInstructionsInASample;
constexpr Work kCostOfALine = kWorkOfAMillisecond / 32;
// A sample of waiting tells nothing of the thread's work. But a large factor must not go on to price the wait's loop.
constexpr int32_t kPausesOfAWait = kInstructionsInASample / 8;
constexpr int32_t kMostKeptThroughAWait = 8 * kNoCorrection;
constexpr size_t kMostKeptPipelines = 16;

}  // namespace

// `make_shared` would keep its memory for as long as the program's weak pointer.
Observation::Observation(GuestSampling& guest, ProgramSampling& program, const DearLoops& loops,
                         const Correction& correction)
    : guest_(guest),
      program_(program),
      loops_(loops),
      correction_(correction),
      pipeline_(program.pipeline.expired() ? std::make_unique<Pipeline>(guest.prices)
                                           : std::make_unique<Pipeline>(*program.pipeline.lock())) {}

void Observation::bequeath_pipeline() {
  auto& kept = guest_.kept_pipelines;
  std::erase(kept, std::exchange(program_.pipeline, pipeline_).lock());
  kept.push_back(pipeline_);
  if (kept.size() > kMostKeptPipelines) {
    kept.erase(kept.begin());
  }
}

void Observation::begin(uint64_t place, bool only_of_loop) {
  bequeath_pipeline();
  is_only_of_loop_ = only_of_loop;
  first_loop_ = LoopTiming(place);
  dear_loop_ = {};
  in_dear_loops_ = {};
  left_ = kInstructionsInASample;
  pauses_ = 0;
  code_lines_.reset();
  pipeline_->begin_run(loops_.now());
}

void Observation::end_loops() {
  first_loop_.end();
  dear_loop_.end();
}

[[gnu::flatten]] void Observation::see_steps(std::span<const Step> steps) {
  const int32_t before = left_;
  for (const Step& step : steps) {
    // A clock read that meets the horizon is run twice.
    if (surely_wanted() > 0 && !guest_.vdso.contains(step.address)) {
      see_step(step);
    }
  }
  guest_.chores.observed_instructions += before - left_;
}

void Observation::see_step(const Step& step) {
  const SeenInstruction& sighting = *step.sighting;
  // Most of such a loop's price may be for the lengths of strings, which no factor should multiply.
  if (sighting.reaches_other_memory) {
    first_loop_.end();
  }
  first_loop_.see(step.address, *pipeline_);
  // Or the misses of the cold start would hide hundreds of the instructions that are timed.
  if (first_loop_.has_just_warmed()) {
    pipeline_->drain();
  }
  if (left_ <= kInstructionsInASample - kWarmingInstructions && !is_only_of_loop_) {
    follow_dear_loops(step.address);
  }
  std::array<Pipeline::Access, SeenInstruction::kMostAccesses> accesses;
  for (size_t each = 0; each < sighting.accesses.size(); ++each) {
    accesses[each] = {step.accessed[each], sighting.accesses[each].stores};
  }
  pipeline_->add(step.address, sighting.operation, std::span(accesses).first(sighting.accesses.size()));
  code_lines_[step.address / kLineBytes % code_lines_.size()] = true;
  pauses_ += sighting.is_pause ? 1 : 0;
  if (--left_ == kInstructionsInASample - kWarmingInstructions) {
    warmed_ = pipeline_->totals();
  }
}

// Spot checks charge for them, so the correction must not.
void Observation::follow_dear_loops(uint64_t address) {
  if (!dear_loop_.goes_on() && is_dear(address)) {
    in_dear_loops_ = in_dear_loops_ + std::exchange(dear_loop_, LoopTiming(address)).totals();
  }
  dear_loop_.see(address, *pipeline_);
}

Work Observation::cost() const {
  // A young program has too few samples for their errors to cancel, so it gets them more cheaply.
  const Work for_a_line = is_only_of_loop_ || program_.ease() > 1 ? kCostOfALine : kCostOfALine / 2;
  return (kInstructionsInASample - left_) * kCostOfAnInstruction + static_cast<Work>(code_lines_.count()) * for_a_line;
}

DearLoops::Timing Observation::timing() const {
  return {first_loop_.place(), first_loop_.factor(), !first_loop_.goes_on(), pipeline_->is_learning(),
          pipeline_->is_in_doubt()};
}

std::optional<int64_t> Observation::factor() const {
  const Pipeline::Totals all = pipeline_->totals() - warmed_;
  const Pipeline::Totals rest = all - in_dear_loops_ - dear_loop_.totals();
  const bool is_of_waiting = pauses_ >= kPausesOfAWait && correction_.factor() < kMostKeptThroughAWait;
  if (is_of_waiting || rest.priced < all.priced / 2 || (first_loop_.factor() != 0 && is_dear(first_loop_.place()))) {
    return std::nullopt;
  }
  const Work least = (kInstructionsInASample - kWarmingInstructions) / (rest.priced < all.priced ? 2 : 1);
  return std::max<int64_t>(rest.timed * kNoCorrection / std::max(rest.priced, least), kNoCorrection / 4);
}

}  // namespace simclock::machine
