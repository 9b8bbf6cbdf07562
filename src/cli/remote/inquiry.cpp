#include "cli/remote/inquiry.hpp"

#include <list>
#include <thread>

#include "agent/signals.hpp"
#include "cli/remote/launch_tree.hpp"
#include "cli/remote/transport/call.hpp"
#include "os/process/process.hpp"

namespace polder::remote {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr Duration kLookGap = 10ms;
constexpr Duration kAnswerTime = 60s;
constexpr Duration kStragglerTime = 10s;  // once most hosts have answered

// A question to one host.
struct Inquiry {
  std::string host;
  Routes routes;
  std::optional<Call> call;
};

// Returns whether there is no more to wait for. A host that fails here fails again in the run,
// which says why.
bool pursue(Inquiry& inquiry, Order& order, Survey& survey) try {
  if (!inquiry.call || inquiry.call->wire().is_closed()) {
    if (inquiry.call) inquiry.routes.end_call(false);
    if (inquiry.routes.rounds() == Routes::kRoundsToStart) return true;
    order.host = inquiry.host;
    inquiry.call.emplace(inquiry.routes.next()).wire().send(order);
  }
  const std::vector<std::string> answers = inquiry.call->receive(0ms).messages;
  if (!inquiry.call->complaint().empty())
    survey.complaints[inquiry.host] = inquiry.call->complaint();
  if (answers.empty()) return false;
  auto answer = decode<Survey>(answers.front());
  for (SeenDisk& disk : answer.disks) disk.host = inquiry.host;
  for (UsedDisk& disk : answer.used) disk.host = inquiry.host;
  survey.add(answer);
  return true;
} catch (const std::runtime_error&) {
  return true;
}

}  // namespace

Survey ask_hosts(const RunOptions& options, const Fleet& fleet, Order order) {
  raise_descriptor_limit();
  const LaunchTree tree(options, fleet);
  std::list<Inquiry> open;
  for (const AgentSlot& slot : fleet.slots) {
    if (slot.place == 0) open.emplace_back(slot.host.name, Routes(tree.routes_to(slot.host.name)));
  }
  const std::size_t hosts = count_hosts(fleet);
  order.scratch = fs::absolute(scratch_of(options));
  order.only_surveys = true;
  order.network = options.network;
  Survey survey;
  for (Time deadline = Time::clock::now() + kAnswerTime;
       !open.empty() && Time::clock::now() < deadline && !signals().ask_to_end();) {
    std::this_thread::sleep_for(kLookGap);
    open.remove_if([&](Inquiry& inquiry) { return pursue(inquiry, order, survey); });
    if (2 * open.size() < hosts) deadline = std::min(deadline, Time::clock::now() + kStragglerTime);
  }
  return survey;
}

}  // namespace polder::remote
