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

// In a process of its own, as that may take seconds. False if the stack is done with at once.
bool Stacks::name_frames(Place stack) {
  std::string places;
  for (const std::string& frame : stack->frames) places += frame.substr(frame.find(' ') + 1);
  const bool is_news =
      !stack->requests.empty() || printed_.insert(std::hash<std::string>()(places)).second;
  if (!is_news) stack->frames.clear();
  if (!stack->frames.empty()) try {
      Command command{.arguments = {own_program(), "name-frames", "--"}};
      std::ranges::copy(stack->frames, std::back_inserter(command.arguments));
      stack->namer = std::make_unique<Process>(
          loop_, command,
          Process::Handlers{.on_end =
                                [=, this](ProcessEnd end) {
                                  if (end.success()) stack->frames.clear();
                                  deliver(stack);
                                },
                            .on_output = [=](auto line) { stack->lines.emplace_back(line); },
                            .on_error = [](auto) {}});
      return true;
    } catch (const std::runtime_error& error) {
      stack->lines.emplace_back(error.what());
    }
  deliver(stack);
  return false;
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
  const std::function<void()> then = std::move(stack->then);
  stacks_.erase(stack);
  if (then) then();
}

bool Stacks::print_last(Rank rank, std::function<void()> then) {
  const auto stack = find_open(rank);
  if (stack == stacks_.end() || !name_frames(stack)) return false;
  stack->then = std::move(then);
  return true;
}

void Stacks::forget(Rank rank) {
  for (Stack& stack : stacks_) {
    if (stack.rank != rank) continue;
    stack.then = {};
    stack.due = {};  // or its successor's frames would join it
  }
}

void Stacks::tick(Time now) {
  if (now > answers_expire_) answers_.clear();
  for (auto next = stacks_.begin(); next != stacks_.end();) {
    if (const auto stack = next++; !stack->namer && now >= stack->due) name_frames(stack);
  }
}

}  // namespace polder
