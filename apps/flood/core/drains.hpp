#pragma once

#include <map>
#include <memory>
#include <vector>

#include "core/ground.hpp"
#include "core/outlets.hpp"
#include "core/rating.hpp"
#include "core/scheme.hpp"
#include "core/volume.hpp"

namespace flood {

// An outlet, and how fast water leaves by it.
struct Drain {
  Outlet outlet;
  float root_of_slope = 0;
  std::shared_ptr<const Rating> rating;  // if set, replaces the slope
};

// The drains of some cells. Beyond each, the river goes on in uniform flow.
class Drains {
 public:
  struct Square {
    Window bounds;              // of its drains
    std::vector<Drain> drains;  // row by row
  };

  void add(std::shared_ptr<const Square> square) { squares_.push_back(std::move(square)); }

  // Takes a step's flow from the depths in `box`, and returns how much.
  Volume drain(const scheme::Coefficients& step, const GroundView& ground, const WaterView& old,
               const Plane<float>& depth, const Window& box) const;

  bool lie_in(const Window& box) const;

  float greatest_depth(const Plane<const float>& depth, const Window& box) const;

 private:
  void for_each_in(const Window& box, const auto& action) const;

  std::vector<std::shared_ptr<const Square>> squares_;
};

// All of a problem's outflows. It knows only the drains near the cells that were asked for.
class Outflows {
 public:
  explicit Outflows(const Problem& problem) : problem_(problem) {}

  // Throws InputError.
  std::shared_ptr<const Drains> drains_in(const Window& cells);

 private:
  Drains::Square read_square(const Window& square);

  const Problem& problem_;
  std::map<std::pair<Index, Index>, std::shared_ptr<const Drains::Square>> squares_;
  std::map<std::size_t, std::shared_ptr<const Rating>> ratings_;  // by outflow
  Window asked_;
  std::shared_ptr<const Drains> answer_ = std::make_shared<Drains>();
};

}  // namespace flood
