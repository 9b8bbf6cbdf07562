// Joins a StoreAccess, which runs on the agent's thread and uses its links, to a Session. That has
// a thread of its own, so that neither it nor the agent can hold up the other.
#include <atomic>
#include <thread>

#include "control/control.hpp"
#include "control/mailbox.hpp"
#include "control/session.hpp"
#include "os/process/cores.hpp"
#include "protocol/messages/keys.hpp"
#include "protocol/settings.hpp"
#include "protocol/store/store_access.hpp"

namespace polder {
namespace {

using control::now;

class EtcdControl final : public Control {
 public:
  EtcdControl(asio::io_context& io, const ControlOptions& options, ControlHandlers handlers)
      : self_(options.self.id),
        handlers_(std::move(handlers)),
        mailbox_(io),
        turn_(io),
        access_({self_, options.self.address, options.block, options.has_job_save,
                 options.ended_stores, store::most_followers(options.machines, options.pods)},
                now()),
        session_(loop_, options, session_handlers()),
        thread_([this, failed = for_agent(handlers_.failed)] { run(failed); }) {
    advance_soon();
  }

  ~EtcdControl() override {
    loop_.stop();
    thread_.join();
  }

  void transact(Transaction transaction, std::function<void(bool)> answered) override {
    access_.transact(std::move(transaction), std::move(answered), now());
    advance_soon();
  }

  void list(std::string prefix, std::function<void(std::vector<StoreEntry>)> listed) override {
    access_.list(prefix, std::move(listed), now());
    advance_soon();
  }

  void announce(store::Values values) override {
    access_.announce(std::move(values));
    advance_soon();
  }

  void receive(const Frame& frame) override {
    access_.receive(frame, now());
    advance_soon();
  }

  void note_refused(const std::string& address) override {
    access_.note_refused(address);
    advance_soon();
  }

  void choose_block(std::vector<std::string> block) override {
    access_.set_block(std::move(block));
    advance_soon();
  }

  void choose_keepers(std::vector<Member> keepers) override {
    asio::post(loop_, [this, keepers] { session_.choose_keepers(keepers); });
  }

  void close_to_newcomers() override {
    access_.close_to_newcomers();
    asio::post(loop_, [this] { session_.close_to_newcomers(); });
  }

  StoreId store() const override { return access_.store(); }
  bool is_chartered() const override { return is_chartered_; }
  bool owes_news() const override { return access_.owes_news(); }
  bool keeps_store() const override { return keeps_store_; }
  bool is_needed_as_a_keeper() const override { return is_needed_; }
  bool is_healed() const override { return is_healed_; }
  bool is_down() const override { return lacks_quorum_ || access_.is_lost(); }
  bool has_lost_keepers() const override { return access_.has_lost_keepers(); }

 private:
  template <class... Arguments>
  std::function<void(Arguments...)> for_agent(std::function<void(Arguments...)> callback) {
    return [this, callback](Arguments... given) { mailbox_.post(callback, std::move(given)...); };
  }

  template <class... Arguments>
  std::function<void(Arguments...)> for_access(std::function<void(Arguments...)> callback) {
    return for_agent(std::function([this, callback](Arguments... given) {
      callback(std::move(given)...);
      advance_soon();
    }));
  }

  control::Session::Handlers session_handlers() {
    const std::function searching = [this] { access_.note_search(); };
    const std::function located = [this](control::Location location) {
      access_.try_store(location.store, std::move(location.keeper_list.voters));
    };
    const std::function heard = [this](control::MemberNews news) {
      access_.take_own_news(news.store, news.up_to, std::move(news.changes));
    };
    const std::function lost = [this] { access_.note_own_member_lost(); };
    const std::function replied = [this](std::vector<store::Reply> replies) {
      for (store::Reply& reply : replies) access_.take_own_reply(std::move(reply));
    };
    const std::function unfit = [this](const std::string& reason) {
      const std::string key = keys::unfit(self_);
      transact({.expect = {{key, 0}}, .put = {{key, reason}}}, [](bool) {});
    };
    const std::function outranked = [this] {
      transact({.expect = {{keys::kPlan, 0}, {keys::kEnding, 0}, {keys::kAbandoned, 0}},
                .put = {{keys::kAbandoned, ""}}},
               [](bool) {});
    };
    return {for_access(searching),
            for_access(located),
            {for_access(heard), for_access(lost)},
            for_access(replied),
            for_agent(unfit),
            for_agent(outranked),
            for_agent(handlers_.waiting),
            for_agent(handlers_.failed),
            for_agent(handlers_.called)};
  }

  // All that is ready now shares one turn, and so one letter to each peer.
  void advance_soon() {
    if (!std::exchange(is_advance_due_, true)) mailbox_.post(std::function([this] { advance(); }));
  }

  void advance() {
    is_advance_due_ = false;
    store::StoreAccess::Output output = access_.advance(now());
    turn_.start(access_.next_turn() - now(), [this] { advance(); });
    for (auto& [address, lane, frame] : output.letters) {
      handlers_.transmit(address, lane, std::move(frame));
    }
    if (!output.for_own_member.empty()) {
      asio::post(loop_, [this, calls = std::move(output.for_own_member)]() mutable {
        session_.call_member(std::move(calls));
      });
    }
    if (output.must_search) asio::post(loop_, [this] { session_.search(); });
    if (access_.is_lost() && access_.is_envoy())
      asio::post(loop_, [this] { session_.search_again(); });
    if (output.has_joined) join();
    for (StoreEntry& entry : output.changes) take(std::move(entry));
    for (const auto& answer : output.answers) answer();
  }

  void join() {
    const std::function joined = [this](const std::optional<control::Proposal>& founded) {
      is_chartered_ = !founded || founded->elders.empty();
      handlers_.joined(founded.has_value());
      std::vector<StoreEntry> early = std::exchange(early_changes_, std::nullopt).value();
      for (StoreEntry& entry : early) take(std::move(entry));
    };
    const control::Location location{access_.store(), {.voters = access_.keepers()}};
    asio::post(loop_,
               [this, location, joined = for_agent(joined)] { joined(session_.join(location)); });
  }

  void take(StoreEntry entry) {
    if (entry.key == control::kKeeperListKey) {
      asio::post(loop_, [this, list = control::read_keeper_list(entry)] { session_.adopt(list); });
    } else if (early_changes_) {
      early_changes_->push_back(std::move(entry));
    } else if (entry.key == keys::kAbandoned) {
      close_to_newcomers();
      handlers_.abandoned();
    } else {
      if (entry.key == keys::kPlan) asio::post(loop_, [this] { session_.note_plan(); });
      handlers_.changed(std::move(entry));
    }
  }

  void run(const std::function<void(std::string)>& failed) {
    try {
      while (loop_.run_one() > 0) {
        keeps_store_ = session_.keeps_store();
        is_needed_ = session_.is_needed_as_a_keeper();
        is_healed_ = session_.is_healed();
        lacks_quorum_ = session_.lacks_quorum();
      }
    } catch (const std::exception& error) {
      failed(std::string("lost contact with the control store: ") + error.what());
    }
  }

  MachineId self_;
  ControlHandlers handlers_;
  control::Mailbox mailbox_;
  control::Timer turn_;
  store::StoreAccess access_;
  bool is_chartered_ = true;
  bool is_advance_due_ = false;
  std::optional<std::vector<StoreEntry>> early_changes_{std::in_place};  // until `joined` is called

  asio::io_context loop_{1};
  control::Session session_;
  std::atomic<bool> keeps_store_ = false;
  std::atomic<bool> is_needed_ = false;
  std::atomic<bool> is_healed_ = false;
  std::atomic<bool> lacks_quorum_ = false;
  std::thread thread_;
};

}  // namespace

unsigned overload_by_agents(std::size_t machines) {
  constexpr std::size_t kWorkersLikeAnAgent = 3;  // which has heartbeats and links to serve
  return overload_of(kWorkersLikeAnAgent * machines, usable_cores());
}

std::unique_ptr<Control> make_etcd_control(asio::io_context& io, ControlOptions options,
                                           ControlHandlers handlers) {
  return std::make_unique<EtcdControl>(io, control::completed(std::move(options)),
                                       std::move(handlers));
}

}  // namespace polder
