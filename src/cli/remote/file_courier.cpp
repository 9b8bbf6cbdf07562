#include "cli/remote/file_courier.hpp"

namespace polder::remote {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRoundGap = 2s;
constexpr Duration kLookGap = 10ms;

}  // namespace

FileCourier::FileCourier(const Order& order)
    : sender_(order, {.send = [this](FilePart part) { send(std::move(part)); },
                      .receive = std::bind_front(&FileCourier::receive, this),
                      .ask = [this](Inventory inventory) { send(std::move(inventory)); },
                      .tell = [this](Confirmed files) { send(std::move(files)); }}) {}

FileCourier::~FileCourier() {
  const std::scoped_lock lock(mutex_);
  is_dismissed_ = true;
  stirred_.notify_one();
}

void FileCourier::start(const std::filesystem::path& disk) {
  outcome_ = std::async(std::launch::async, [this, disk] { return run(ResultsRequestFile(disk)); });
}

std::string FileCourier::run(const ResultsRequestFile& requests) {
  std::optional<std::uint64_t> answered;
  for (Time due;; receive(kLookGap)) {
    const Agent agent = (std::scoped_lock(mutex_), agent_);
    const ResultsRequest request = requests.last_request();
    if (agent.has_ended) return run_round(agent, request);
    if (!agent.job || (request.number == answered && Time::clock::now() < due)) continue;
    run_round(agent, request);
    answered = request.number;
    requests.answer(request.number);
    due = Time::clock::now() + kRoundGap;
  }
}

std::string FileCourier::run_round(const Agent& agent, const ResultsRequest& request) {
  is_in_round_ = true;
  std::string failure = sender_.run_round(agent.job, agent.has_ended);
  if (failure.empty()) {
    send(Collected{sender_.ledger_name(),
                   agent.has_ended ? std::nullopt : std::optional(agent.machine), request,
                   sender_.check()});
    while (!receive(kRoundGap)) continue;
  }
  is_in_round_ = false;
  return failure;
}

void FileCourier::send(News news) {
  const std::scoped_lock lock(mutex_);
  outbox_.push_back(std::move(news));
}

std::optional<PartReceipt> FileCourier::receive(Duration patience) {
  std::unique_lock lock(mutex_);
  stirred_.wait_for(lock, patience, [this] { return is_dismissed_ || !receipts_.empty(); });
  if (!receipts_.empty()) {
    PartReceipt receipt = std::move(receipts_.front());
    receipts_.pop_front();
    return receipt;
  }
  if (is_dismissed_) throw Dismissed();
  return std::nullopt;
}

void FileCourier::note_agent(JobId job, MachineId machine) {
  const std::scoped_lock lock(mutex_);
  agent_ = {job, machine};
}

void FileCourier::note_end_of_agent() {
  const std::scoped_lock lock(mutex_);
  agent_.has_ended = true;
}

std::optional<News> FileCourier::next_message() {
  const std::scoped_lock lock(mutex_);
  if (outbox_.empty()) return std::nullopt;
  News news = std::move(outbox_.front());
  outbox_.pop_front();
  return news;
}

void FileCourier::take(const PartReceipt& receipt) {
  const std::scoped_lock lock(mutex_);
  receipts_.push_back(receipt);
  stirred_.notify_one();
}

std::optional<std::string> FileCourier::outcome() {
  if (outcome_.wait_for(Duration()) != std::future_status::ready) return std::nullopt;
  return outcome_.get();
}

}  // namespace polder::remote
