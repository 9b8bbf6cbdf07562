// Runs a Session on a thread of its own, so that neither it nor the agent can hold up the other.
#include <atomic>
#include <thread>

#include "control/control.hpp"
#include "control/mailbox.hpp"
#include "control/session.hpp"
#include "os/process/cores.hpp"
#include "protocol/settings.hpp"

namespace polder {
namespace {

class EtcdControl final : public Control {
 public:
  EtcdControl(asio::io_context& io, ControlOptions options, const ControlHandlers& handlers)
      : mailbox_(io),
        session_(loop_, std::move(options), for_agent(handlers)),
        thread_([this, failed = for_agent(handlers.failed)] { run(failed); }) {}

  ~EtcdControl() override {
    loop_.stop();
    thread_.join();
  }

  void transact(Transaction transaction, std::function<void(bool)> answered) override {
    asio::post(loop_, [this, transaction = std::move(transaction), answered = for_agent(answered)] {
      session_.transact(transaction, answered);
    });
  }

  void list(std::string prefix, std::function<void(std::vector<StoreEntry>)> listed) override {
    asio::post(loop_,
               [this, prefix, listed = for_agent(listed)] { session_.list(prefix, listed); });
  }

  void choose_keepers(std::vector<Member> keepers) override {
    asio::post(loop_, [this, keepers] { session_.choose_keepers(keepers); });
  }

  void close_to_newcomers() override {
    asio::post(loop_, [this] { session_.close_to_newcomers(); });
  }

  bool keeps_store() const override { return keeps_store_; }
  bool is_healed() const override { return is_healed_; }
  bool is_down() const override { return is_down_; }

 private:
  template <class Argument>
  std::function<void(Argument)> for_agent(std::function<void(Argument)> callback) {
    return [this, callback](Argument argument) { mailbox_.post(callback, std::move(argument)); };
  }

  // The binding must name every handler, so a new one does not compile until it is passed on.
  ControlHandlers for_agent(const ControlHandlers& handlers) {
    const auto& [joined, changed, waiting, failed, called] = handlers;
    return {for_agent(joined), for_agent(changed), for_agent(waiting), for_agent(failed),
            for_agent(called)};
  }

  void run(const std::function<void(std::string)>& failed) {
    try {
      while (loop_.run_one() > 0) {
        keeps_store_ = session_.keeps_store();
        is_healed_ = session_.is_healed();
        is_down_ = session_.is_down();
      }
    } catch (const std::exception& error) {
      failed(std::string("lost contact with the control store: ") + error.what());
    }
  }

  control::Mailbox mailbox_;
  asio::io_context loop_{1};
  control::Session session_;
  std::atomic<bool> keeps_store_ = false;
  std::atomic<bool> is_healed_ = false;
  std::atomic<bool> is_down_ = false;
  std::thread thread_;
};

}  // namespace

unsigned overload_by_agents(std::size_t machines) {
  constexpr std::size_t kWorkersLikeAnAgent = 3;  // which has heartbeats and links to serve
  return overload_of(kWorkersLikeAnAgent * machines, usable_cores());
}

std::unique_ptr<Control> make_etcd_control(asio::io_context& io, ControlOptions options,
                                           ControlHandlers handlers) {
  return std::make_unique<EtcdControl>(io, std::move(options), handlers);
}

}  // namespace polder
