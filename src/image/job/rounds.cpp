#include "image/job/rounds.hpp"

#include <bit>
#include <numeric>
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

constexpr int kFlagCount = 9;  // as saves have them

}  // namespace

Rounds::Rounds(Job& job, std::function<std::optional<std::string>()> take_lines)
    : job_(job),
      worker_(job.untyped()),
      take_lines_(std::move(take_lines)),
      mailbox_(job.mailbox<char>("messages").id),
      activity_state_(job.list<Activity>("activity").id),
      digest_state_(job.state<std::uint64_t>("messages sent").id) {}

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

Activity Rounds::combine(core::StepId step) {
  std::array<Activity, kFlagCount> flags{};
  for (int bit = 0; bit < kFlagCount; ++bit) flags[bit] = own_ & 1U << bit;
  worker_.set_state(step, digest_state_, core::bytes_of(digest_), false);
  worker_.reduce_each(step, activity_state_, core::Operation::kMax, core::bytes_of(flags));
  worker_.wait(step);
  worker_.run_once([&] {
    flags = load_unaligned<decltype(flags)>(worker_.get_state(step, activity_state_).data());
  });
  return std::reduce(flags.begin(), flags.end());
}

void Rounds::pass(Activity own) {
  own_ = own | std::exchange(sending_, 0);
  if (pod_step_ != core::StepId{}) {
    all_ = combine(pod_step_);
    is_of_job_ = false;
    if (any(kNeedsJob) || !is_moving() || ++pod_supersteps_ == kMostPodSupersteps)
      worker_.end_loop(pod_step_);
    pod_step_ = worker_.end_superstep(pod_step_, core::Ending::kNext).step;
  }
  if (pod_step_ == core::StepId{}) pass_job();
}

void Rounds::pass_job() {
  if (const std::optional<std::string> lines = take_lines_()) worker_.print(job_step_, *lines);
  all_ = combine(job_step_);
  is_of_job_ = true;
  const bool is_inward = is_moving() && !any(kNeedsJob) && job_.pod().count() > 1;
  inward_supersteps_ =
      is_inward ? std::min(inward_supersteps_ + 1, kInwardSuperstepsForPodLoop) : 0;
  if (!any(kRuns)) worker_.end_loop(job_step_);
  job_step_ = worker_.end_superstep(job_step_, core::Ending::kNext).step;
  open_pod_loop();
}

void Rounds::send(int rank, std::string_view bytes) {
  sending_ |= kHasSent;
  if (rank / job_.pod().size() != job_.pod().index()) sending_ |= kNeedsJob;
  digest_ = std::rotl(digest_, 1) + digest_of(bytes_in(bytes))[0];
  worker_.send(step(), mailbox_, rank, bytes_in(bytes));
}

void Rounds::receive(const std::function<void(std::string_view)>& take) {
  worker_.run_once([&] {
    for (const core::Packet& packet : worker_.receive(step(), mailbox_)) {
      for (const core::Bytes run : packet.parts) take(chars_in(run));
    }
  });
}

}  // namespace polder::image
