#include "cli/remote/transport/switchboard.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>

#include <charconv>

#include "cli/remote/transport/wire.hpp"

namespace polder::remote {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kMark = "polder-call ";
constexpr Duration kPulseGap = 500ms;

// Of silence, before the other end has shown life and after.
constexpr Duration kLoginTime = 60s;
constexpr Duration kLongestSilence = 5s;

// A call that has stopped reading is cut off. A new one goes on from what had arrived.
constexpr std::size_t kMostUnwrittenBytes = std::size_t{64} << 20;

}  // namespace

Switchboard::Party::Party(Ends own) : ends(std::move(own)) {
  for (const Descriptor* end : {&ends.input, &ends.output, &ends.errors}) {
    if (*end) ::fcntl(end->get(), F_SETFL, O_NONBLOCK);
  }
}

void Switchboard::Party::write() {
  if (unwritten.empty()) return;
  const ssize_t size = ::write(ends.output.get(), unwritten.data(), unwritten.size());
  unwritten.erase(0, size >= 0 ? size : errno == EAGAIN ? 0 : unwritten.size());
}

Switchboard::Switchboard(Ends trunk)
    : trunk_(std::move(trunk)), deadline_(clock_.now() + kLoginTime) {}

void Switchboard::tell_call(CallNumber number, std::string_view line) {
  calls_.at(number).unwritten.append(line) += '\n';
}

void Switchboard::tell_trunk(CallNumber number, std::string_view line) {
  trunk_.unwritten.append(fmt::format("{}{} ", kMark, index(number))).append(line) += '\n';
}

void Switchboard::hang_up(CallNumber number) {
  trunk_.unwritten += fmt::format("{}{}\n", kMark, index(number));
  calls_.erase(number);
}

void Switchboard::hear_trunk(Events& events) {
  for (const std::string& line : trunk_.input.read()) {
    const std::size_t mark = line.find(kMark);
    if (mark == line.npos) continue;  // a login script's
    trunk_.has_answered = true;
    const char* const end = line.data() + line.size();
    std::uint64_t digits = 0;
    const char* const space = std::from_chars(&line[mark + kMark.size()], end, digits).ptr;
    const CallNumber number{digits};
    if (space == end) {
      if (calls_.contains(number)) calls_.at(number).is_hung_up = true;
      events.unconnected.erase(number);
    } else if (calls_.contains(number)) {
      tell_call(number, {space + 1, end});
    } else {
      events.unconnected[number].emplace_back(space + 1, end);
    }
  }
  if (trunk_.has_answered) deadline_ = clock_.now() + kLongestSilence;
  for (const std::string& complaint : trunk_.errors.read()) {
    for (const auto& [number, call] : calls_) tell_call(number, complaint);
  }
}

void Switchboard::hear_call(CallNumber number, Party& call, Events& events) {
  for (const std::string& line : call.input.read()) {
    if (!Wire::is_message(line)) continue;
    tell_trunk(number, line);
    if (!std::exchange(call.has_answered, true)) events.answered.push_back(number);
  }
  for (const std::string& complaint : call.errors.read()) tell_trunk(number, complaint);
}

Switchboard::Events Switchboard::pass_on(int listener) {
  const Time now = clock_.now();
  if (now >= pulse_due_) {
    pulse_due_ = now + kPulseGap;
    hang_up(CallNumber{});
  }
  std::vector<pollfd> waits{{.fd = listener, .events = POLLIN}};
  const auto wait_for = [&](const Party& party) {
    for (const LineReader* reader : {&party.input, &party.errors})
      waits.push_back({.fd = reader->is_closed() ? -1 : reader->descriptor(), .events = POLLIN});
    waits.push_back(
        {.fd = party.unwritten.empty() ? -1 : party.ends.output.get(), .events = POLLOUT});
  };
  wait_for(trunk_);
  for (const auto& [number, call] : calls_) wait_for(call);
  ::poll(waits.data(), waits.size(), kPulseGap / 1ms);

  auto wait = waits.begin() + 1;
  const auto next_has_spoken = [&] {
    const auto input = std::exchange(wait, wait + 3);
    return (input[0].revents | input[1].revents) != 0;
  };
  Events events{.has_caller = waits.front().revents != 0};
  if (next_has_spoken()) hear_trunk(events);
  for (auto& [number, call] : calls_) {
    if (next_has_spoken()) hear_call(number, call, events);
    call.write();
    if (call.input.is_closed() || (call.is_hung_up && call.unwritten.empty()) ||
        call.unwritten.size() > kMostUnwrittenBytes) {
      events.ended.push_back(number);
    }
  }
  for (const CallNumber number : events.ended) hang_up(number);
  trunk_.write();
  is_silent_ = now > deadline_;
  return events;
}

}  // namespace polder::remote
