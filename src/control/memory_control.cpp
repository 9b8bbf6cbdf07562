#include "control/control.hpp"
#include "control/mailbox.hpp"
#include "model/memory_store.hpp"

namespace polder {
namespace {

class MemoryControl final : public Control {
 public:
  MemoryControl(asio::io_context& io, ControlHandlers handlers)
      : mailbox_(io), handlers_(std::move(handlers)) {
    mailbox_.post(handlers_.joined, true);
  }

  void transact(Transaction transaction, std::function<void(bool)> answered) override {
    const auto changes = store_.apply(transaction);
    mailbox_.post(std::move(answered), changes.has_value());
    if (!changes) return;
    for (const StoreEntry& entry : *changes) {
      if (is_watched(entry.key)) mailbox_.post(handlers_.changed, entry);
    }
  }

  void list(std::string prefix, std::function<void(std::vector<StoreEntry>)> listed) override {
    mailbox_.post(std::move(listed), store_.list(prefix));
  }

  void announce(std::map<std::string, std::string> values) override {
    for (const auto& [key, value] : values)
      transact({.expect = {{key, 0}}, .put = {{key, value}}}, [](bool) {});
  }

  // There is no other machine to hand the store to, or to turn away.
  void receive(const Frame&) override {}
  void note_refused(const std::string&) override {}
  bool owes_news() const override { return false; }
  void choose_block(std::vector<std::string>) override {}
  StoreId store() const override { return {}; }
  bool is_chartered() const override { return true; }
  void choose_keepers(std::vector<Member>) override {}
  void close_to_newcomers() override {}
  bool keeps_store() const override { return false; }
  bool is_needed_as_a_keeper() const override { return false; }
  bool is_healed() const override { return true; }
  bool is_down() const override { return false; }
  bool has_lost_keepers() const override { return false; }

 private:
  control::Mailbox mailbox_;
  ControlHandlers handlers_;
  MemoryStore store_;
};

}  // namespace

std::unique_ptr<Control> make_memory_control(asio::io_context& io, ControlHandlers handlers) {
  return std::make_unique<MemoryControl>(io, std::move(handlers));
}

}  // namespace polder
