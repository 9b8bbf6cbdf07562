#include "agent/workers/stacks.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <ranges>

#include "model/stack_lines.hpp"
#include "os/process/threads.hpp"

namespace polder {
namespace {

using namespace std::chrono_literals;

constexpr Duration kAnswerTime = 5s;
constexpr Duration kFrameGap = 300ms;
constexpr Duration kAnswersLife = 10s;
constexpr std::size_t kMostFrames = 2000;

bool is_of_pythons_stack(std::string_view line) {
  return line.starts_with("Stack (most recent call first)") || line.starts_with("  File \"");
}

}  // namespace

Stacks::Place Stacks::find_open(Rank rank) {
  return std::ranges::find_if(stacks_, [&](auto& one) { return one.rank == rank && !one.namer; });
}

Stacks::Stack& Stacks::open(Rank rank) {
  const auto stack = find_open(rank);
  return stack != stacks_.end() ? *stack : stacks_.emplace_back(rank);
}

void Stacks::ask(Rank rank, pid_t process, std::optional<StackRequest> request) {
  const bool is_telling = find_open(rank) != stacks_.end();
  Stack& stack = open(rank);
  if (request) stack.requests.push_back(*request);
  if (is_telling) return;
  stack.due = Time::clock::now() + kAnswerTime;
  ask_each_thread_for_its_stack(process);
}

std::optional<std::string_view> Stacks::sift(Rank rank, std::string_view line) {
  const std::size_t mark = line.find(kFrameMark);
  if (mark == line.npos) {
    const auto stack = find_open(rank);
    if (stack == stacks_.end() || stack->requests.empty() || !is_of_pythons_stack(line))
      return line;
    stack->lines.emplace_back(line);
    return std::nullopt;
  }
  Stack& stack = open(rank);
  if (stack.frames.size() < kMostFrames) {
    stack.frames.emplace_back(line.substr(mark + kFrameMark.size()));
    stack.due = Time::clock::now() + kFrameGap;
  }
  return mark > 0 ? std::optional(line.substr(0, mark)) : std::nullopt;
}

bool Stacks::is_naming() const {
  return std::ranges::any_of(stacks_, [](const Stack& stack) { return stack.namer != nullptr; });
}

// In a process of its own, as that may take seconds.
void Stacks::name_frames(Place stack) {
  std::string places;
  for (const std::string& frame : stack->frames) places += frame.substr(frame.find(' ') + 1);
  if (stack->requests.empty() && !printed_.insert(std::hash<std::string>()(places)).second)
    stack->frames.clear();
  if (stack->frames.empty()) return deliver(stack);
  Command command{.arguments = {own_program(), "name-frames", "--"}};
  std::ranges::copy(stack->frames, std::back_inserter(command.arguments));
  const auto on_end = [=, this](ProcessEnd end) {
    if (end.success()) stack->frames.clear();
    deliver(stack);
  };
  const auto on_output = [=](std::string_view line) { stack->lines.emplace_back(line); };
  try {
    stack->namer = std::make_unique<Process>(loop_, command,
                                             Process::Handlers{on_end, on_output, [](auto) {}});
  } catch (const std::runtime_error&) {
    deliver(stack);
  }
}

// With the bare frames, if they have got no names.
void Stacks::deliver(Place stack) {
  std::ranges::copy(stack->frames, std::back_inserter(stack->lines));
  for (const StackRequest request : stack->requests) {
    answers_[request] = fmt::format("{}", fmt::join(stack->lines, "\n"));
    answers_expire_ = Time::clock::now() + kAnswersLife;
  }
  if (stack->requests.empty()) {
    for (const std::string& line : stack->lines) print_(stack->rank, line);
  }
  stacks_.erase(stack);
  while (!waiting_.empty() && !is_naming()) waiting_.extract(waiting_.begin()).mapped()();
}

bool Stacks::print_last(Rank rank, std::function<void()> then) {
  const auto stack = find_open(rank);
  if (stack == stacks_.end()) return false;
  name_frames(stack);
  if (!is_naming()) return false;
  waiting_[rank] = std::move(then);
  return true;
}

void Stacks::forget(Rank rank) {
  waiting_.erase(rank);
  // Its successor's frames must not join these.
  if (const auto stack = find_open(rank); stack != stacks_.end()) stack->due = {};
}

void Stacks::tick(Time now) {
  if (now > answers_expire_) answers_.clear();
  for (auto next = stacks_.begin(); next != stacks_.end();) {
    if (const auto stack = next++; !stack->namer && now >= stack->due) name_frames(stack);
  }
}

}  // namespace polder
