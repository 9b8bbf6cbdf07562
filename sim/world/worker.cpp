#include "world/worker.hpp"

#include <sanitizer/common_interface_defs.h>

#include <boost/context/pooled_fixedsize_stack.hpp>

#include "world/world.hpp"

namespace polder::sim {
namespace {

constexpr std::size_t kStackBytes = std::size_t{256} * 1024;
constexpr Duration kWakeUp = 50us;
constexpr int kSlowdown = 100;

boost::context::pooled_fixedsize_stack& stacks() {
  static boost::context::pooled_fixedsize_stack pool(kStackBytes, 32, 32);
  return pool;
}

// Runs `enter`, which switches to a fiber and back. AddressSanitizer must know the fiber's stack
// meanwhile, or it cannot clear the frames that an exception unwinds there.
void visit_stack([[maybe_unused]] const boost::context::stack_context& stack, auto enter) {
#ifdef __SANITIZE_ADDRESS__
  void* frames = nullptr;
  const void* bottom = static_cast<const char*>(stack.sp) - stack.size;
  std::size_t size = stack.size;
  __sanitizer_start_switch_fiber(&frames, bottom, size);
  enter();
  __sanitizer_finish_switch_fiber(frames, &bottom, &size);
  __sanitizer_start_switch_fiber(&frames, bottom, size);
  __sanitizer_finish_switch_fiber(frames, nullptr, nullptr);
#else
  enter();
#endif
}

}  // namespace

Worker::~Worker() {
  if (fiber_) visit_stack(stack_, [this] { fiber_ = {}; });
}

void Worker::start() {
  stack_ = stacks().allocate();
  const boost::context::preallocated place(stack_.sp, stack_.size, stack_);
  fiber_ = {std::allocator_arg, place, stacks(), [this](boost::context::fiber&& scheduler) {
              scheduler_ = std::move(scheduler);
              run();
              return std::move(scheduler_);
            }};
  World& world = agent_.world();
  wake_after(world.random.up_to(world.weather.worker_start));
}

void Worker::tell(ToWorker message) {
  inbox_.push_back(std::move(message));
  if (std::exchange(awaits_message_, false)) wake();
}

// The library times itself by the real clock, which must not reach the protocol.
void Worker::send(FromWorker message) {
  World& world = agent_.world();
  if (std::holds_alternative<from_worker::Account>(message)) return;
  if (std::holds_alternative<from_worker::Hint>(message)) return;
  if (std::holds_alternative<from_worker::Footprint>(message)) return;
  if (auto* saved = std::get_if<from_worker::Saved>(&message)) {
    saved->stall = world.weather.round / 4;
  } else if (std::holds_alternative<from_worker::Send>(message)) {
    compute();
  }
  agent_side().note(rank_, message);
  agent_.hear(rank_, message);
}

ToWorker Worker::receive() {
  while (inbox_.empty()) {
    awaits_message_ = true;
    sleep();
  }
  ToWorker message = std::move(inbox_.front());
  inbox_.pop_front();
  return message;
}

void Worker::run() {
  input::WorkerEnded ended{.rank = rank_, .success = true, .how = "exited with status 0"};
  try {
    agent_.world().worker_main(*this);
  } catch (const std::exception& error) {
    ended = {.rank = rank_, .how = std::string("exited with status 1: ") + error.what()};
  }
  agent_side().dismiss(rank_);
  agent_.post(std::move(ended));
}

void Worker::wake_after(Duration delay) {
  agent_.after(delay, [weak = weak_from_this()] {
    const auto self = weak.lock();
    if (self) visit_stack(self->stack_, [&] { self->fiber_ = std::move(self->fiber_).resume(); });
  });
}

void Worker::sleep() { scheduler_ = std::move(scheduler_).resume(); }

void Worker::wake() { wake_after(kWakeUp); }

void Worker::suffer(Ailment ailment) {
  if (ailment == Ailment::kLowMemory) {
    agent_.post(input::ShortOfMemory{"it is out of memory"});
  } else if (ailment == Ailment::kBadMount) {
    const FromWorker error =
        from_worker::Fail{.message = "Stale file handle", .may_be_local = true};
    agent_side().note(rank_, error);
    agent_.hear(rank_, error);
  } else if (ailment != Ailment::kHangs) {
    agent_.kill_worker(rank_, ailment == Ailment::kIsKilled);
  }
}

void Worker::compute() {
  World& world = agent_.world();
  if (const Ailment ailment = agent_.host().ailment; ailment != Ailment::kNone) {
    agent_.after({}, [ailment, weak = weak_from_this()] {
      if (const auto self = weak.lock()) self->suffer(ailment);
    });
    while (true) sleep();
  }
  const bool slow = world.weather.slow_pod == world.settings.shape.pod_of(rank_);
  const Duration most = world.weather.round * (slow ? kSlowdown : 1);
  wake_after(world.random.between(most / 2, most));
  sleep();
}

}  // namespace polder::sim
