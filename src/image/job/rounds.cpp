#include "image/job/rounds.hpp"

#include <bit>
#include <utility>

#include "model/bytes.hpp"
#include "model/operations.hpp"
#include "polder/error.hpp"

namespace polder::image {
namespace {

// Saves name their loops, so these stay as they are.
constexpr core::Site kJobLoop{"MPI", 0};
constexpr core::Site kPodLoop{"MPI", 1};

// A collective on a tree has a few supersteps in which nothing crosses between pods.
constexpr int kInwardSuperstepsForPodLoop = 3;
// Lines are printed, and the job is saved, only at its own boundaries.
constexpr Index kMostPodSupersteps = 512;

// One sum carries all four counts.
constexpr int kCountBits = 16;
constexpr std::uint64_t kMostRanks = (1 << kCountBits) - 1;

}  // namespace

Rounds::Rounds(Job& job, std::function<std::optional<std::string>()> take_lines)
    : job_(job),
      worker_(job.untyped()),
      take_lines_(std::move(take_lines)),
      mailbox_(job.mailbox<char>("messages").id),
      activity_state_(job.state<std::uint64_t>("calls that wait").id),
      digest_state_(job.state<std::uint64_t>("messages sent").id) {
  if (std::cmp_greater(job.ranks(), kMostRanks)) job.fail("MPI programs have at most 65,535 ranks");
}

void Rounds::begin() {
  job_step_ = worker_.open_loop(0, -1, kJobLoop).step;
  open_pod_loop();
}

void Rounds::open_pod_loop() {
  if (has_ended() || inward_supersteps_ < kInwardSuperstepsForPodLoop) return;
  const core::Iteration next = worker_.open_loop(job_.pod().level(), -1, kPodLoop);
  pod_step_ = next.step;
  pod_supersteps_ = next.number;
  if (pod_step_ == core::StepId{}) pass_job();  // the save came at that loop's very end
}

Activity Rounds::sum(core::StepId step) {
  std::uint64_t counts = 0;
  for (const std::uint64_t count : {own_.busy, own_.outward, own_.holding, own_.finished})
    counts = counts << kCountBits | count;
  worker_.set_state(step, digest_state_, core::bytes_of(digest_), false);
  worker_.reduce(step, activity_state_, core::Operation::kAdd, core::bytes_of(counts));
  worker_.wait(step);
  worker_.run_once([&] {
    counts = load_unaligned<std::uint64_t>(worker_.get_state(step, activity_state_).data());
  });
  const auto count = [&](int place) { return counts >> (place * kCountBits) & kMostRanks; };
  return {count(3), count(2), count(1), count(0)};
}

void Rounds::pass(const Activity& own) {
  own_ = {.busy = own.busy | has_sent_,
          .outward = own.outward | has_sent_outward_,
          .holding = own.holding,
          .finished = own.finished};
  has_sent_ = has_sent_outward_ = false;
  if (pod_step_ != core::StepId{}) {
    all_ = sum(pod_step_);
    is_of_job_ = false;
    if (all_.outward > 0 || all_.busy + all_.holding == 0 ||
        ++pod_supersteps_ == kMostPodSupersteps)
      worker_.end_loop(pod_step_);
    pod_step_ = worker_.end_superstep(pod_step_, core::Ending::kNext).step;
  }
  if (pod_step_ == core::StepId{}) pass_job();
}

void Rounds::pass_job() {
  if (const std::optional<std::string> lines = take_lines_()) worker_.print(job_step_, *lines);
  all_ = sum(job_step_);
  is_of_job_ = true;
  const bool is_inward = all_.outward == 0 && job_.pod().count() > 1;
  inward_supersteps_ =
      is_inward ? std::min(inward_supersteps_ + 1, kInwardSuperstepsForPodLoop) : 0;
  if (std::cmp_equal(all_.finished, job_.ranks())) worker_.end_loop(job_step_);
  job_step_ = worker_.end_superstep(job_step_, core::Ending::kNext).step;
  open_pod_loop();
}

void Rounds::send(int rank, std::string_view bytes) {
  has_sent_ = true;
  has_sent_outward_ |= rank / job_.pod().size() != job_.pod().index();
  digest_ = std::rotl(digest_, 1) + digest_of(bytes_in(bytes))[0];
  worker_.send(step(), mailbox_, rank, bytes_in(bytes));
}

void Rounds::receive(const std::function<void(std::string_view)>& take) {
  worker_.run_once([&] {
    std::string joined;
    for (const core::Packet& packet : worker_.receive(step(), mailbox_)) {
      for (const core::Bytes run : packet.parts) joined += chars_in(run);
    }
    take(joined);
  });
}

}  // namespace polder::image
