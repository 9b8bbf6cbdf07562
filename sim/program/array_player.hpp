#pragma once

#include <memory>

#include "polder/polder.hpp"
#include "polder/zarr.hpp"
#include "program/script.hpp"

namespace polder::sim {

// A script's operations on one array, whatever its type and dimensions. Reads return what they saw.
class ArrayPlayer {
 public:
  static std::unique_ptr<ArrayPlayer> declare(Job& job, std::string name, const ArrayPlan& plan);

  virtual ~ArrayPlayer() = default;
  virtual void transfer_to(Job& job, const ArrayPlayer& target, const TransferPlan& plan) const = 0;
  virtual void declare_lists(Job& job, const ArrayPlan& plan) = 0;
  virtual void fetch(const Step& step, const Cells& cells) const = 0;
  virtual std::vector<Bits> read_list(const Scope& scope, bool of_ghosts) const = 0;
  virtual std::vector<Bits> get(const Scope& scope, const Cells& cells) const = 0;
  virtual std::vector<Bits> look(const Step& step, const Cells& cells) const = 0;
  virtual std::vector<Bits> paint(const Step& step, const op::Paint& paint) const = 0;
  virtual void write(const Step& step, const op::Write& write) const = 0;
  virtual void relayout(const Step& step, const op::Relayout& relayout,
                        const std::function<void()>& on_call) const = 0;
  virtual zarr::Output output(Job& job, const std::string& store) const = 0;
  virtual bool finds(const Scope& scope, const op::Locate& locate) const = 0;
};

}  // namespace polder::sim
